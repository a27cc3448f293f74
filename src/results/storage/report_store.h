// Reports on disk, one SQLite row each: a host's spool, a collector's store, a run's outcomes.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "core/base/files.h"
#include "core/base/ranges.h"
#include "results/format/report.h"
#include "results/storage/database_access.h"

namespace layercast::inline results {

// Which reports of one run somebody holds: for each host and incarnation, the keys' segments.
using Holdings = std::map<std::pair<std::uint32_t, IncarnationId>, RangeSet>;

// In order, the keys of what ReportStore::of_segment() should give. A damaged list may name
// billions, so it gives only so many of each writer.
std::vector<ReportKey> keys_under(std::uint32_t segment, RunId run, const Holdings& holdings,
                                  std::size_t most_of_one);

class Database;

enum class Stored {
  kNew,
  kRepeat,    // The same bytes were there already.
  kConflict,  // Other bytes stand under the key, and stay.
};

// One thread at a time may use an object. Other processes may read the file meanwhile. Every call
// throws MachineFailure when the disk fails, and opening throws BadInput for a newer format.
class ReportStore {
 public:
  using Access = DatabaseAccess;
  // For writing, it creates the file if need be, and syncs all that an earlier process left in it.
  ReportStore(const Path& file, Access access);
  ~ReportStore();

  // Stores all or none, and returns only after the sync.
  std::vector<Stored> add(std::span<const Report> reports);
  // Fails as `add` would for reports of this size, and stores nothing.
  void try_adding(std::size_t bytes);

  std::optional<Report> find(const ReportKey& key) const;
  // kFirstReading stands for all numbered readings, and kIncarnationRecord for all other records.
  std::vector<Report> of_segment(RunId run, std::uint32_t segment) const;
  struct Segment {
    std::vector<Report> reports;
    bool as_listed = false;  // They are just those that holdings() names.
  };
  Segment checked_segment(RunId run, std::uint32_t segment) const;
  // Oldest first.
  std::vector<RunId> runs() const;
  // Takes time in proportion to the incarnations, not to the reports.
  Holdings holdings(RunId run) const;
  // Erases a small part of the run, so that it needs little room and holds up nobody. What is left
  // is as sound as before. Returns whether all is gone.
  bool erase_some(RunId run);
  // From now on `add` refuses what would fit in the log but not in the file, so that erasing can
  // always reuse the log. Only for a process that opens the file in no other way meanwhile.
  void keep_room_to_erase();

  // Reads the whole file. Throws DamagedFile unless every report passes its checksum, and they are
  // just those that holdings() names.
  void verify() const;
  // Throws DamagedFile unless the tables of runs and of incarnations are sound. It reads no report.
  void verify_lists() const;
  // As Database's.
  void forget_pages();

 private:
  std::unique_ptr<Database> database_;
};

// Shows every report that passes its checksum in what is left of a store, some more than once. This
// process must not have the store open.
void scavenge_reports(const Path& file, const std::function<void(Report)>& found);

}  // namespace layercast::inline results
