#include "core/planner/sampling/path_set.h"

#include <algorithm>

namespace layercast::inline planner {

std::size_t batches_for(const UsedSlots& slots, std::size_t wanted, std::size_t least) {
  constexpr std::size_t kUsualSlots = 2048;
  return std::max(wanted * kUsualSlots / std::max<std::size_t>(slots.size(), kUsualSlots), least);
}

PathSet::PathSet(const UsedSlots& slots, std::vector<PathMix> mixes, std::size_t batches_each,
                 std::uint64_t key)
    : slots_(&slots), mixes_(std::move(mixes)), batches_each_(batches_each), key_(key) {}

std::span<const PathBatch> PathSet::in_mode(std::uint8_t mode) {
  InMode& paths = modes_[mode];
  if (paths.is_fresh) return paths.batches;
  paths.batches.resize(batches());
  for (std::size_t batch = 0; batch < batches(); ++batch) {
    if (!paths.sampler || (mixes_.size() > 1 && batch % batches_each_ == 0)) {
      paths.sampler.emplace(*slots_, mix_of(batch), mode);
    }
    paths.sampler->draw(Random(Stream::kPlanSearch, {key_, round_, batch}).next(),
                        paths.batches[batch]);
  }
  // A sampler takes as much memory as several batches, and only a renewal needs it again.
  if (round_ == 0) paths.sampler.reset();
  paths.is_fresh = true;
  return paths.batches;
}

void PathSet::renew() {
  ++round_;
  for (auto& [mode, paths] : modes_) paths.is_fresh = false;
}

}  // namespace layercast::inline planner
