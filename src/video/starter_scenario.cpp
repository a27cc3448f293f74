#include "video/starter_scenario.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/planner/run/planner_memory.h"
#include "core/scenario/limits.h"
#include "core/scenario/load.h"

namespace layercast::inline real_video {
namespace {

Scenario write_and_load(const Path& file, const StarterVideo& video, std::uint32_t top,
                        std::uint32_t budget) {
  constexpr std::string_view kText = R"(# The crowd is made up. Put your own in its place.
name = "Imported video"
segment_ms = {}
packet_bytes = 1000
budget = {}

[video]
files = "{}"
{}
[[group]]
name = "good-seats"
phones = 900
target_layer = {}
loss = [0.01, 0.05]
burst_ms = 10

[[group]]
name = "bad-seats"
phones = 100
target_layer = 1
loss = [0.35, 0.50]
burst_ms = 60
)";
  write_file(file, fmt::format(fmt::runtime(kText), video.segment_ms, budget, video.files,
                               video.renditions ? "renditions = true\n" : "", top));
  return load_scenario({.file = file}).scenario;
}

}  // namespace

Scenario write_starter_scenario(const Path& file, const StarterVideo& video) {
  constexpr std::uint32_t kFirstGuess = 1000;
  Scenario draft = write_and_load(file, video, 1, kFirstGuess);
  const std::uint32_t top = draft.video.layers();
  draft.groups.front().target_layer = top;
  Planner::Memory memory(draft, FixedSpread{draft.spread_ms}, "");
  const std::uint32_t least = memory.min_slots().value_or(kMaxBudget);
  return write_and_load(file, video, top, std::min(least + least / 10, kMaxBudget));
}

}  // namespace layercast::inline real_video
