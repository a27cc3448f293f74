// The store's list of the runs that a directory has had whole, in the order of those copies.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "core/coding/plan.h"

namespace layercast::inline store {

struct WholeRun {
  RunId id = 0;
  // Bounds on its serial. They differ only if a restored store has no record of the run.
  std::uint64_t least_serial = 0;
  std::uint64_t most_serial = 0;
};

// How many runs both began after this one, and were whole after it. Nothing unless it is listed.
inline std::optional<std::size_t> whole_since(RunId id, std::span<const WholeRun> list) {
  const auto run = std::ranges::find(list, id, &WholeRun::id);
  if (run == list.end()) return std::nullopt;
  return std::count_if(run, list.end(), [&](const WholeRun& other) {
    return other.least_serial > run->most_serial;
  });
}

}  // namespace layercast::inline store
