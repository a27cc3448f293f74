// A transport stream has no index and no length, so FFmpeg reads any part of one without a word.
// These throw BadInput, with a command that keeps the whole frames. Other containers pass.
#pragma once

#include <array>

#include "video/ffmpeg.h"

namespace layercast::inline real_video {

inline constexpr char kSyncByte = 0x47;
// Packets are plain, or follow Blu-ray's time stamp, or precede DVB's parity.
inline constexpr std::array kTransportSteps{188, 192, 204};

void refuse_cut_packet(const VideoTrack& track);
// `last_piece` is the track's last segment. Two files are written beside it, and removed again.
void refuse_cut_frame(const VideoTrack& track, const Path& last_piece);

}  // namespace layercast::inline real_video
