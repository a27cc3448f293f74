#include "core/scenario/moves.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/base/bytes.h"
#include "core/base/random.h"

namespace layercast::inline scenario {
namespace {

// Up to so many of them, from `first` on and then from the lowest.
RangeSet taken_round(const RangeSet& phones, std::uint64_t first, std::uint64_t count) {
  const RangeSet onwards = phones.without(RangeSet({0, first}));
  RangeSet taken;
  for (const RangeSet& part : {onwards, phones.without(onwards)}) {
    for (const Range range : part.ranges()) {
      const std::uint64_t some = std::min(range.size(), count);
      if (some > 0) taken.add({range.begin, range.begin + some});
      count -= some;
    }
  }
  return taken;
}

}  // namespace

Range segments_during(const Scenario& scenario, const CrowdMove& move) {
  const auto first_from = [&](Duration time) {
    return std::min<std::uint64_t>(divide_up(time.count(), scenario.times().frame_length().count()),
                                   scenario.segments);
  };
  return {first_from(move.start()), first_from(move.end())};
}

double mean_phones(const Scenario& scenario, const Group& group) {
  double phones = group.phones;
  for (const CrowdMove& move : scenario.moves) {
    const Group& from = scenario.groups[move.from];
    const double away = move.share * from.phones *
                        static_cast<double>(segments_during(scenario, move).size()) /
                        scenario.segments;
    if (from.first_phone == group.first_phone) phones -= away;
    if (scenario.groups[move.to].first_phone == group.first_phone) phones += away;
  }
  return std::max(phones, 0.0);
}

Itinerary::Itinerary(const Scenario& scenario)
    : by_home_(scenario.moves.empty() ? 0 : scenario.groups.size()) {
  std::vector<std::size_t> by_start(scenario.moves.size());
  std::iota(by_start.begin(), by_start.end(), 0);
  std::ranges::stable_sort(by_start, {}, [&](std::size_t one) { return scenario.moves[one].at_s; });
  for (const std::size_t number : by_start) {
    const CrowdMove& move = scenario.moves[number];
    const Group& group = scenario.groups[move.from];
    const Range segments = segments_during(scenario, move);
    RangeSet at_home({group.first_phone, group.first_phone + group.phones});
    for (const std::size_t earlier : by_home_[move.from]) {
      if (stays_[earlier].segments.end > segments.begin)
        at_home = at_home.without(stays_[earlier].phones);
    }
    const std::uint32_t first =
        group.first_phone + Random(Stream::kMoves, {scenario.seed, number}).below(group.phones);
    RangeSet phones = taken_round(at_home, first, std::llround(move.share * group.phones));
    if (segments.empty() || phones.empty()) continue;
    by_home_[move.from].push_back(stays_.size());
    stays_.push_back({move, segments, std::move(phones)});
  }
}

std::size_t Itinerary::find(std::size_t home, std::uint32_t phone, std::uint32_t segment) const {
  for (const std::size_t index : by_home_[home]) {
    const Stay& stay = stays_[index];
    if (stay.segments.begin <= segment && segment < stay.segments.end &&
        stay.phones.contains(phone))
      return stay.to;
  }
  return home;
}

}  // namespace layercast::inline scenario
