// Where videos can be cut, so that each segment plays without any other.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "video/ffmpeg.h"

namespace layercast::inline real_video {

// The index of each segment's first frame. The last segment may be short.
using SegmentStarts = std::vector<std::size_t>;

// For each track, at the same times. Throws BadInput, with commands that mend the files, unless a
// key frame of a closed GOP begins each segment of each.
std::vector<SegmentStarts> segment_starts(std::span<const VideoTrack> tracks,
                                          std::uint32_t segment_ms);

// A sentence, and a command for each of the `unsound` tracks and any other that would not go with
// their mended copies.
std::string mending_advice(std::span<const VideoTrack> tracks, std::uint32_t segment_ms,
                           std::span<const std::size_t> unsound = {});

}  // namespace layercast::inline real_video
