// Batches of paths that are kept, so that allocations are compared on the same losses.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "core/base/parallel.h"
#include "core/planner/channels/loss_kind.h"

namespace layercast::inline planner {

// `wanted` batches for a block of a few thousand slots. A larger one, whose batches cost more,
// gets fewer, down to `least`.
std::size_t batches_for(const UsedSlots& slots, std::size_t wanted, std::size_t least);

// How many threads may hold paths of a block of so many slots at once.
inline std::size_t threads_for(std::size_t slots) {
  constexpr std::size_t kSlotsInAll = 150'000;
  return std::max<std::size_t>(kSlotsInAll / (slots + 1), 1);
}

// The paths of a mode are drawn when they are first asked for. It refers to the slots.
class PathSet {
 public:
  PathSet(const UsedSlots& slots, std::vector<PathMix> mixes, std::size_t batches_each,
          std::uint64_t key);

  std::size_t batches() const { return mixes_.size() * batches_each_; }
  const PathMix& mix_of(std::size_t batch) const { return mixes_[batch / batches_each_]; }
  std::span<const PathBatch> in_mode(std::uint8_t mode);

  // Turns to paths that no key has given before.
  void renew();

 private:
  struct InMode {
    std::optional<PathSampler> sampler;
    std::vector<PathBatch> batches;
    bool is_fresh = false;
  };

  const UsedSlots* slots_;
  std::vector<PathMix> mixes_;
  std::size_t batches_each_;
  std::uint64_t key_;
  std::uint64_t round_ = 0;
  std::map<std::uint8_t, InMode> modes_;
};

}  // namespace layercast::inline planner
