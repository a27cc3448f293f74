// Turns video files into a scenario's own, without encoding anything again.
#pragma once

#include <cstdint>
#include <vector>

#include "core/scenario/scenario.h"
#include "video/ffmpeg.h"

namespace layercast::inline real_video {

struct ImportedVideo {
  // By rising bitrate.
  std::vector<VideoTrack> tracks;
  Scenario scenario;
};

// Writes files/, sizes.csv and scenario.toml into `out`, which must not have them. Several inputs
// become renditions, and one of AV1 gives its spatial layers. If it throws, it has added none.
ImportedVideo import_video(const std::vector<Path>& inputs, std::uint32_t segment_ms,
                           const Path& out);

// For each layer of an imported video, what its first segment holds besides the frames: the
// container and the codec's headers. All 0 for any other video.
LayerSizes container_bytes(const Video& video);

// Room for the same before there is a file: MP4's boxes, and its index of 60 frames a second.
inline std::uint32_t ample_container_bytes(std::uint32_t segment_ms) {
  constexpr std::uint32_t kBoxes = 1100;
  constexpr std::uint32_t kIndexEachSecond = 60 * 12;
  return kBoxes + kIndexEachSecond * segment_ms / 1000;
}

}  // namespace layercast::inline real_video
