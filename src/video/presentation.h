// Bare OBUs play upright, with square pixels and at an even pace. Where their container said
// otherwise, a file beside the layers keeps that.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "video/key_frames.h"

namespace layercast::inline real_video {

struct Presentation {
  int degrees = 0;
  bool is_flipped = false;
  // In square pixels, before it is turned.
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  // For each segment, when its frames are shown, from its first.
  std::vector<std::vector<double>> times_s;

  // FFmpeg's filters that show a segment's bare frames so, each followed by a comma.
  std::string filters(std::size_t segment) const;
};

bool plays_as_bare_obus(const VideoTrack& track);

void save_presentation(const VideoTrack& track, const SegmentStarts& starts, const Path& folder);
// Nothing if the folder has none. Throws BadInput if it is damaged.
std::optional<Presentation> load_presentation(const Path& folder);

}  // namespace layercast::inline real_video
