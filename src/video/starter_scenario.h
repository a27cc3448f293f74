// A scenario to start from: imported video, sent to made-up good seats and bad ones.
#pragma once

#include <cstdint>
#include <string>

#include "core/base/files.h"
#include "core/scenario/scenario.h"

namespace layercast::inline real_video {

struct StarterVideo {
  // The pattern, from the scenario's directory. The files must be there.
  std::string files;
  std::uint32_t segment_ms = 0;
  bool renditions = false;
};

// Plans it, so that its budget keeps the promises with a tenth to spare. Returns what it wrote.
Scenario write_starter_scenario(const Path& file, const StarterVideo& video);

}  // namespace layercast::inline real_video
