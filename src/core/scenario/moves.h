// Which group each phone belongs to in each segment: a pure function of the scenario.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/base/ranges.h"
#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

// The run's segments that begin during the move.
Range segments_during(const Scenario& scenario, const CrowdMove& move);

// How many phones one of the scenario's groups has: summed over some segments, and as a mean over
// the run.
double phone_segments(const Scenario& scenario, const Group& group, Range segments);
double mean_phones(const Scenario& scenario, const Group& group);
// Of all the group's outcomes, in these segments. By time, if it never has a phone.
double share_of_outcomes(const Scenario& scenario, const Group& group, const RangeSet& segments);

// How many segments of equal weight would be as good a sample as the run's, which each weigh by the
// group's phones at that time: Kish's effective size.
double effective_segments(const Scenario& scenario, const Group& group);

// A move, with the whole phones that it takes.
struct Stay : CrowdMove {
  Range segments;
  RangeSet phones;
};

// A move takes the phones that are at home in the order of their numbers, round from one that the
// seed chooses. That is a fair sample, since no channel or host goes with nearby numbers.
class Itinerary {
 public:
  explicit Itinerary(const Scenario& scenario);

  // By their start. Each has phones and segments.
  std::span<const Stay> stays() const { return stays_; }

  // `home` is the phone's own group.
  std::size_t group_at(std::size_t home, std::uint32_t phone, std::uint32_t segment) const {
    return stays_.empty() ? home : find(home, phone, segment);
  }

 private:
  std::size_t find(std::size_t home, std::uint32_t phone, std::uint32_t segment) const;

  std::vector<Stay> stays_;
  std::vector<std::vector<std::size_t>> by_home_;
};

}  // namespace layercast::inline scenario
