// The one way from what nodes claim to what became of each phone. It is a pure function of the
// reports: it touches no file or clock, and the order in which they came does not matter.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "results/evidence/absences.h"
#include "results/evidence/lost_hosts.h"
#include "results/evidence/previews.h"
#include "results/evidence/supervisors_word.h"
#include "results/outcomes/merge.h"

namespace layercast::inline results {

// All that was reported under one segment's number: see ReportStore::of_segment().
struct SegmentClaims {
  std::vector<Batch> batches;
  TowersWord towers;
  std::vector<Incarnation> incarnations;
  std::vector<HostReading> readings;  // The numbered ones, which may be millions.
  std::set<int> formats;              // Of the hosts' reports.

  void add(Batch batch) {
    towers.add(batch);
    batches.push_back(std::move(batch));
  }
  void add(const SendRecord& record) { towers.add(record); }
  void add(Incarnation record) {
    if (record.number && record.is_reading()) return readings.push_back(reading_in(record));
    incarnations.push_back(std::move(record));
  }
};

class Rulings {
 public:
  // For the segments that bear on another.
  using Consult = std::function<SegmentClaims(std::uint32_t segment)>;

  // Keeps a reference to the settings. `records` are the incarnations among the holdings.
  Rulings(const RunSettings& settings, const Holdings& holdings, const SegmentClaims& records,
          const Consult& consult);

  // By the rule of the release that made the reports. Every batch must fit the run.
  SegmentOutcomes on(std::uint32_t segment, SegmentClaims claims, const Consult& consult) const;

  // One past the last segment that has a batch.
  std::uint32_t segments_reported() const { return segments_reported_; }
  // The same for a batch or a tower's record.
  std::uint32_t segments_recorded() const { return absences_.segments_recorded(); }
  // That of the release whose hosts played the run.
  int format() const { return formats_.empty() ? kReportFormat : *formats_.begin(); }
  const SupervisorsWord& supervisors() const { return supervisors_; }
  const Previews& previews() const { return previews_; }
  // See unwitnessed_gaps(). Runs up to kFormatOfFirstStandIns were judged without that.
  const std::map<std::uint32_t, RangeSet>& unwitnessed() const { return unwitnessed_; }

 private:
  void add_lost_hosts(const Sightings& seen, WhileDown while_down, SegmentOutcomes& outcomes) const;

  const RunSettings& settings_;
  SupervisorsWord supervisors_;
  std::set<int> formats_;  // Of the records.
  Absences absences_;
  std::optional<LostHosts> lost_;
  Previews previews_;
  std::map<std::uint32_t, RangeSet> unwitnessed_;
  std::uint32_t segments_reported_ = 0;
  // Some report shows that the run lasted for so many segments.
  std::uint32_t segments_come_ = absences_.segments_recorded();
};

}  // namespace layercast::inline results
