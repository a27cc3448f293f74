// A run's absences, from what its stores hold. It touches no file.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "results/evidence/gaps.h"
#include "results/evidence/host_clocks.h"
#include "results/evidence/missing_slots.h"

namespace layercast::inline results {

class Absences {
 public:
  // What the towers' records of a segment say.
  using Towers = std::function<TowersWord(std::uint32_t segment)>;

  // Keeps a reference to the settings. `records` are the incarnations among the holdings.
  Absences(const RunSettings& settings, const Holdings& holdings,
           std::span<const Incarnation> records, std::span<const HostReading> readings = {});

  // For each host.
  const std::vector<Gaps>& gaps() const { return gaps_; }

  const HostClocks& clocks() const { return clocks_; }

  // See find_slow_resumes().
  const std::map<std::uint32_t, std::uint32_t>& slow_resumes() const { return slow_resumes_; }

  // As attribute_missing_slots(), with all that other segments and the marks say of this one.
  WhileDown weigh(std::uint32_t segment, std::span<Batch> batches, const Towers& towers) const;

  // One past the last segment of which any node left a report.
  std::uint32_t segments_recorded() const { return recorded_; }

 private:
  const RunSettings& settings_;
  std::vector<Gaps> gaps_;
  RangeSet down_;  // On any host.
  RangeSet failed_;
  RangeSet accounted_;
  RangeSet forgotten_of_hosts_;
  RangeSet reached_the_dead_;   // See Incarnation::Previous::fed.
  std::uint32_t recorded_ = 0;  // By any node.
  std::map<std::uint32_t, std::uint32_t> slow_resumes_;
  HostClocks clocks_;
};

}  // namespace layercast::inline results
