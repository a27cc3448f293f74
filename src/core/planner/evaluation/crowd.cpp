#include "core/planner/evaluation/crowd.h"

#include <cmath>
#include <numbers>

namespace layercast::inline planner {

PathSet crowd_paths(const Scenario& scenario, const UsedSlots& slots) {
  constexpr std::size_t kMixes = 16;
  std::vector<PathMix> mixes(batches_for(slots, kMixes, 2));
  const auto places_before = [&](std::uint32_t phone) {
    return static_cast<std::size_t>(
        std::llround(1.0 * phone * mixes.size() * kLaneWords / scenario.phones()));
  };
  for (const Group& group : scenario.groups) {
    const std::size_t begin = places_before(group.first_phone);
    const std::size_t end = places_before(group.first_phone + group.phones);
    // Neighbours go to different batches, so that each batch spans the crowd.
    for (std::size_t place = begin; place < end; ++place) {
      mixes[place % mixes.size()].phones[place / mixes.size()] = {
          &group.loss, (place - begin + 0.5) / (end - begin),
          std::fmod(place * std::numbers::phi, 1)};
    }
  }
  return {slots, std::move(mixes), 1, ~std::uint64_t{0}};
}

PathMix across(const LossModel& loss, double coverage, double shift) {
  PathMix phones;
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const double along = (word + shift) / kLaneWords;
    phones.phones[word] = {&loss, along * coverage, along};
  }
  return phones;
}

}  // namespace layercast::inline planner
