// Where a video can be cut, so that each segment plays without any other.
#pragma once

#include <cstdint>
#include <vector>

#include "video/ffmpeg.h"

namespace layercast::inline real_video {

// The index of each segment's first frame. The last segment may be short. Throws BadInput, with a
// command that mends the file, unless a key frame of a closed GOP begins each segment.
std::vector<std::size_t> segment_starts(const VideoTrack& track, std::uint32_t segment_ms);

}  // namespace layercast::inline real_video
