// FFmpeg hands on what there is of a last frame, and many decoders make up the rest. These throw
// BadInput for such a file, with a command that keeps the whole frames.
#pragma once

#include <array>

#include "video/ffmpeg.h"

namespace layercast::inline real_video {

inline constexpr char kSyncByte = 0x47;
// Packets are plain, or follow Blu-ray's time stamp, or precede DVB's parity.
inline constexpr std::array kTransportSteps{188, 192, 204};

// By what the container says, whatever the codec.
void refuse_cut_container(const VideoTrack& track);
// By the frame itself, which a copy into a whole container does not mend. `last_piece` is the
// track's last segment. Two files are written beside it, and removed unless it throws.
void refuse_cut_frame(const VideoTrack& track, const Path& last_piece);

}  // namespace layercast::inline real_video
