#include "cluster/control/sizing/phone_weights.h"

#include <algorithm>

#include "cluster/receiver/cohorts.h"
#include "core/phone/phone.h"
#include "os/thread_usage.h"

namespace layercast::inline control {
namespace {

// The phones of each group, once those on the move have arrived.
std::vector<RangeSet> members_in(const Scenario& scenario, const Itinerary& itinerary,
                                 std::uint32_t segment) {
  std::vector<RangeSet> members;
  members.reserve(scenario.groups.size());
  for (const Group& group : scenario.groups) {
    members.emplace_back(Range{group.first_phone, group.first_phone + group.phones});
  }
  for (const Stay& stay : itinerary.stays()) {
    if (segment < stay.segments.begin || segment >= stay.segments.end) continue;
    members[stay.from] = members[stay.from].without(stay.phones);
    members[stay.to].add(stay.phones);
  }
  return members;
}

std::uint32_t member_at(const RangeSet& members, std::uint64_t position) {
  const Range* range = members.ranges().data();
  for (; position >= range->size(); ++range) position -= range->size();
  return range->begin + position;
}

// In seconds for each phone. Cohorts double, as a receiver's do. Each is timed twice, since the
// first time also draws the rows, and the machine may be at fault in either.
double time_members(Phones& phones, const RangeSet& members, Duration patience) {
  constexpr std::uint32_t kMostTimed = 4 * kLargestCohort;
  const auto count = static_cast<std::uint32_t>(members.count());
  const std::uint64_t stride = stride_among(count);
  const std::uint32_t most = std::min(count, kMostTimed);
  Duration total{};
  std::uint32_t timed = 0;
  while (timed < most && total < patience) {
    std::vector<std::uint32_t> cohort(std::min({timed + 1, most - timed, kLargestCohort}));
    for (std::uint32_t& phone : cohort) phone = member_at(members, timed++ * stride % count);
    const auto once = [&] {
      const Duration before = thread_cpu_time();
      phones.play(cohort);
      return thread_cpu_time() - before;
    };
    total += std::min(once(), once());
  }
  return to_seconds(std::max(total, Duration(1))) / timed;
}

}  // namespace

PhoneWeights::PhoneWeights(const Scenario& scenario, const EncodedSegment& segment)
    : scenario_(scenario), segment_(segment.air().segment), by_group_(scenario.groups.size(), 1) {
  constexpr Duration kPatience = std::chrono::milliseconds(50);
  const std::vector<RangeSet> members = members_in(scenario, itinerary_, segment_);
  const auto groups = std::ranges::count(members, false, &RangeSet::empty);
  if (groups < 2) return;

  Phones phones(scenario);
  phones.tune(segment.air());
  double mean = 0;
  for (std::size_t group = 0; group < members.size(); ++group) {
    if (members[group].empty()) continue;
    by_group_[group] = time_members(phones, members[group], kPatience / groups);
    mean += by_group_[group] * static_cast<double>(members[group].count()) / scenario.phones();
  }
  for (double& weight : by_group_) weight /= mean;
}

double PhoneWeights::of(std::span<const std::uint32_t> phones) const {
  double total = 0;
  for (const std::uint32_t phone : phones) {
    total += by_group_[itinerary_.group_at(scenario_.group_of(phone), phone, segment_)];
  }
  return total;
}

}  // namespace layercast::inline control
