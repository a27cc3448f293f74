// What replays gave, apart from the outcomes. All of it can be decoded again, so a file that cannot
// be read or written only costs time.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "core/phone/outcome.h"
#include "results/format/report.h"
#include "results/storage/run_directory.h"

namespace layercast::inline results {

class Database;

// The phones of one segment that have been replayed under one plan.
class ReplayedSegment {
 public:
  std::optional<Outcome> of(std::uint32_t phone) const;
  void add(std::uint32_t phone, Outcome outcome);

 private:
  friend class ReplayStore;

  ReportKey key_;      // The plan's digest stands for the incarnation.
  std::string codes_;  // By phone: 1 more than code_of(), or 0.
};

// For one thread at a time. Other processes may use the file meanwhile.
class ReplayStore {
 public:
  // Keeps a reference to the directory, in which it makes no file until it has something to save.
  explicit ReplayStore(const RunDirectory& run);
  ~ReplayStore();

  // It has no phones unless a whole record of that segment and plan has been saved.
  ReplayedSegment find(std::uint32_t segment, PlanDigest plan);
  // It replaces the segment's record at the next save().
  void put(const ReplayedSegment& replayed);
  void save();

 private:
  const RunDirectory& run_;
  std::unique_ptr<Database> database_;
  std::vector<Report> unsaved_;
};

}  // namespace layercast::inline results
