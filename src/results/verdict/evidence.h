// All that a verdict rests on but the phones' own histories. It is cheap to copy.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "results/verdict/verdict.h"

namespace layercast::inline results {

class Evidence {
 public:
  // Keeps references to all.
  Evidence(const RunDirectory& run, const Bands& bands, const std::set<std::uint32_t>& written_off,
           Extent extent);

  // Its faults are charged with the harm in the segments to come. A damaged log changes nothing.
  void read_log();
  // Takes the segments in order, from 0.
  void add(const SegmentOutcomes& outcomes, const std::optional<Plan>& plan);

  std::uint32_t segments() const { return tally_.segments(); }
  Verdict verdict(const PhoneHistories& histories, Damage damage) const;

 private:
  void add_hosts(const SegmentOutcomes& outcomes);
  void add_plan(const Plan& plan);

  const RunDirectory& run_;
  const std::set<std::uint32_t>& written_off_;
  Tally tally_;
  FaultCosts faults_;
  // The fields that grow segment by segment.
  Verdict verdict_;
  std::vector<RangeSet> shed_;
  std::uint32_t predictions_ = 0;
};

}  // namespace layercast::inline results
