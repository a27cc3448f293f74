// A run's outcomes, one segment at a time, from the union of the stores in its directory. The
// verdict, the export and explain all read through it, so they cannot disagree.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/ranges.h"
#include "results/outcomes/absences.h"
#include "results/outcomes/merge.h"
#include "results/storage/run_directory.h"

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

// A store or a copy that cannot be read is passed over: what no other holds is then unreported.
class OutcomeReader {
 public:
  // Keeps a reference to the directory. Throws BadInput for a store in a newer format.
  explicit OutcomeReader(const RunDirectory& run);

  SegmentOutcomes read(std::uint32_t segment);

  // One past the last segment that had a batch when the reader was made.
  std::uint32_t segments_reported() const { return segments_reported_; }
  const Damage& damage() const { return damage_; }

 private:
  // What the stores hold under one segment's number, in the order of the keys.
  struct Contents {
    std::vector<Batch> batches;
    TowersWord towers;
    std::vector<Incarnation> incarnations;
    std::set<int> formats;  // Of all but the towers' records.
  };

  template <typename Read>
  void attempt(const Read& read);

  Contents contents_of(std::uint32_t segment);
  Contents peek(std::uint32_t segment);
  std::vector<Report> distinct_reports(std::uint32_t segment);
  void refuse(const std::string& why);

  const RunSettings& settings_;
  std::deque<ReportStore> stores_;
  std::optional<Absences> absences_;
  std::set<int> incarnations_formats_;
  std::uint32_t segments_reported_ = 0;
  Damage damage_;
};

}  // namespace layercast::inline results
