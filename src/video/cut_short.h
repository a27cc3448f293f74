// A transport stream has no index and no length, so FFmpeg reads any part of one without a word.
// These throw BadInput, with a command that keeps the whole frames. Other containers pass.
#pragma once

#include "video/ffmpeg.h"

namespace layercast::inline real_video {

void refuse_cut_packet(const VideoTrack& track);
// `last_piece` is the track's last segment. Two files are written beside it, and removed again.
void refuse_cut_frame(const VideoTrack& track, const Path& last_piece);

}  // namespace layercast::inline real_video
