#include "results/verdict/missing_results.h"

#include <algorithm>

#include "results/format/lead.h"

namespace layercast::inline results {
namespace {

RangeSet missing_segments(const Verdict& verdict) {
  RangeSet missing;
  for (const auto& [host, segments] : verdict.unreported) missing.add(segments);
  return missing;
}

}  // namespace

RangeSet missing_end(const Verdict& verdict) {
  return missing_segments(verdict).shared_with(verdict.cut_short);
}

std::vector<bool> faults_lacking_results(const Scenario& scenario, const Verdict& verdict) {
  const RangeSet missing = missing_segments(verdict);
  std::vector<bool> lacking;
  for (const NodeEvent& fault : verdict.log.events) {
    const auto next = std::ranges::partition_point(missing.ranges(), [&](Range segments) {
      return scenario.deadline_of(segments.end - 1) < from_seconds(fault.at_s);
    });
    // The feed runs ahead of the air, so a fault reaches past its own end.
    lacking.push_back(next != missing.ranges().end() &&
                      scenario.start_of(next->begin) - kLead <= end_of(fault));
  }
  return lacking;
}

}  // namespace layercast::inline results
