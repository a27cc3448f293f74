// One run's reports, from all the stores in its directory.
#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <string>
#include <vector>

#include "results/storage/run_directory.h"

namespace layercast::inline results {

// A store that cannot be read is passed over. Each call adds why to `troubles`, and so any other
// damage that it meets but for a report's own.
class ReportUnion {
 public:
  using Troubles = std::set<std::string>;

  // Throws BadInput for a store in a newer format.
  ReportUnion(const RunDirectory& run, Troubles& troubles);

  // As they were listed when it was made.
  const Holdings& holdings() const { return holdings_; }
  // Whether damage may hide reports that no list names.
  bool may_lack_any() const { return may_lack_any_; }

  struct Segment {
    // Each copy that differs, whole or not, in the order of the keys.
    std::vector<Report> reports;
    // The hosts and towers that made a report of which no whole copy is left.
    std::set<std::uint32_t> lost;
    // No store's lists fit its rows here.
    bool is_mislisted = false;
  };
  Segment of_segment(std::uint32_t segment, Troubles& troubles) const;

 private:
  RunId run_;
  std::deque<ReportStore> stores_;
  std::vector<Path> files_;  // Of those.
  // Its salvage has not ended, so its lists do not show what the damaged file held.
  std::vector<bool> is_partial_;
  Holdings holdings_;
  bool may_lack_any_ = true;
};

}  // namespace layercast::inline results
