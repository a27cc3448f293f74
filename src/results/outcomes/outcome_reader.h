// A run's outcomes, one segment at a time, from the union of the stores in its directory. The
// verdict, the export and explain all read through it, so they cannot disagree.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/ranges.h"
#include "results/evidence/rulings.h"
#include "results/evidence/run_end.h"
#include "results/storage/report_union.h"

namespace layercast::inline results {

// What was wrong with the stores, as far as they have been read.
struct Damage {
  // Why each could not be read.
  std::set<std::string> unreadable_stores;
  // Copies that failed their checksum or did not fit the run, and why the first was refused.
  std::uint64_t refused_reports = 0;
  std::string first_refusal;
  // The segments for which two stores hold different, sound batches under one key.
  RangeSet conflicting_segments;
};

// A store or a copy that cannot be read is passed over. What no other holds is then unreported, and
// so is every outcome for which it may have been evidence, or have had a guest. So is what is in
// doubt of a lost host that is written off.
class OutcomeReader {
 public:
  // Keeps a reference to the directory. Throws BadInput for a store or a report in a newer format.
  explicit OutcomeReader(const RunDirectory& run);

  SegmentOutcomes read(std::uint32_t segment);
  // The sound ones and the previews, as their hosts wrote them, whether or not they count.
  std::vector<Batch> batches_of(std::uint32_t segment);

  // One past the last segment that had a batch when the reader was made.
  std::uint32_t segments_reported() const { return rulings_->segments_reported(); }
  // The same for a batch or a tower's record.
  std::uint32_t segments_aired() const { return rulings_->segments_recorded(); }
  int format() const { return rulings_->format(); }
  const SupervisorsWord& supervisors() const { return rulings_->supervisors(); }
  const std::map<std::uint32_t, RangeSet>& unwitnessed() const { return rulings_->unwitnessed(); }
  const RunEnd& end() const { return *end_; }
  const Damage& damage() const { return damage_; }

 private:
  // What the stores hold under one segment's number, in the order of the keys.
  struct Contents {
    SegmentClaims claims;
    std::set<std::uint32_t> lost;  // Whose reports were lost to damage.
    bool is_damaged = false;
  };

  Contents contents_of(std::uint32_t segment);
  Contents peek(std::uint32_t segment);
  std::vector<Batch> sealed_batches_of(std::uint32_t segment);
  void refuse(const std::string& why);

  const RunSettings& settings_;
  const std::set<std::uint32_t> written_off_;
  Damage damage_;
  ReportUnion reports_;
  bool records_damaged_ = false;
  // A damaged segment was among those from which LostHosts rules on all others.
  bool inquest_damaged_ = false;
  std::optional<RunEnd> end_;
  std::optional<Rulings> rulings_;
};

}  // namespace layercast::inline results
