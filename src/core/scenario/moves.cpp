#include "core/scenario/moves.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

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

double phones_gained(const Scenario& scenario, const Group& group, const CrowdMove& move) {
  const Group& from = scenario.groups[move.from];
  if (from.first_phone == group.first_phone) return -move.share * from.phones;
  return scenario.groups[move.to].first_phone == group.first_phone ? move.share * from.phones : 0;
}

}  // namespace

Range segments_during(const Scenario& scenario, const CrowdMove& move) {
  const auto first_from = [&](Duration time) {
    return std::min<std::uint64_t>(divide_up(time.count(), scenario.times().frame_length().count()),
                                   scenario.segments);
  };
  return {first_from(move.start()), first_from(move.end())};
}

double phone_segments(const Scenario& scenario, const Group& group, Range segments) {
  double sum = static_cast<double>(segments.size()) * group.phones;
  for (const CrowdMove& move : scenario.moves) {
    const Range during = segments_during(scenario, move);
    const std::uint64_t begin = std::max(during.begin, segments.begin);
    const std::uint64_t end = std::min(during.end, segments.end);
    if (begin < end) sum += phones_gained(scenario, group, move) * static_cast<double>(end - begin);
  }
  return std::max(sum, 0.0);
}

double mean_phones(const Scenario& scenario, const Group& group) {
  if (scenario.moves.empty()) return group.phones;
  return phone_segments(scenario, group, {0, scenario.segments}) / scenario.segments;
}

double share_of_outcomes(const Scenario& scenario, const Group& group, const RangeSet& segments) {
  const double all = phone_segments(scenario, group, {0, scenario.segments});
  if (all < 1) return static_cast<double>(segments.count()) / scenario.segments;
  double some = 0;
  for (const Range range : segments.ranges()) some += phone_segments(scenario, group, range);
  return some / all;
}

double effective_segments(const Scenario& scenario, const Group& group) {
  std::map<std::uint64_t, double> changes{{scenario.segments, 0}};
  for (const CrowdMove& move : scenario.moves) {
    const double gained = phones_gained(scenario, group, move);
    if (gained == 0) continue;
    const Range during = segments_during(scenario, move);
    changes[during.begin] += gained;
    changes[during.end] -= gained;
  }
  double phones = group.phones;
  double sum = 0;
  double squares = 0;
  for (std::uint64_t last = 0; const auto& [segment, change] : changes) {
    const auto length = static_cast<double>(segment - std::exchange(last, segment));
    sum += length * phones;
    squares += length * phones * phones;
    phones += change;
  }
  return sum < 1 ? scenario.segments : sum * sum / squares;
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
