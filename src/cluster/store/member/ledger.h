#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "cluster/store/records.h"
#include "core/base/files.h"
#include "results/storage/database.h"

namespace layercast::inline store {

// A member's own copy of the records, and all that it keeps from one etcd to the next. Calls block,
// and changes are synced before they return. They throw MachineFailure if the disk fails.
class Ledger {
 public:
  // Checks every record. A damaged file is set aside, and its sound records are kept. Throws
  // BadInput for a newer format with other tables. Over our own tables its number counts as
  // damaged, since the data directory's label keeps a newer release's files out.
  explicit Ledger(const Path& file);
  // It needs no room on the disk, and nothing that is written to it lasts. Throws unless the file
  // is sound and has a generation.
  static Ledger copy_in_memory(const Path& file);

  // The last generation that it has equalled, or 0.
  std::uint64_t generation();
  void set_generation(std::uint64_t generation);

  // Until it equals a later generation, what it copies from that one needs a note of its origin.
  // Write the notes together with the records. set_generation() drops them.
  static Records notes_of_origin(const Records& records, std::uint64_t generation);
  // The last generation that is known to have had this record.
  std::uint64_t generation_of(const std::string& key, const std::string& value);
  // The last from which it has anything, or 0.
  std::uint64_t latest_generation();

  // The first `limit` records of the range.
  Records read(const KeyRange& range, std::size_t limit);
  bool holds(const std::string& key, std::uint64_t digest);
  std::uint64_t count(const KeyRange& range);
  // The start of the range that holds its first `records` records, or all of it.
  KeyRange front(const KeyRange& range, std::size_t records);

  // Overwrites what the keys held. A Deletion among them takes all that it covers away.
  void write(const Records& records);
  // Reads the next few records, round and round, so that damage is found while other ledgers are
  // still sound.
  void scrub();

 private:
  Ledger() = default;

  // Reads every page.
  void open(const Path& file, DatabaseAccess access = DatabaseAccess::kReadWrite,
            const std::function<void(const Records&)>& show = {});
  void salvage(const Path& damaged);
  // Of the values that a salvage found under one key, keeps the one that was not overruled. Returns
  // whether no value is left that may have been.
  bool weed_out_overruled(const std::map<std::string, std::set<std::string>>& rivals);
  void write_generation(std::uint64_t generation);
  std::uint64_t generation_by(const std::string& note);

  std::unique_ptr<Database> database_;
  std::string unscrubbed_;  // The first such key of this round.
};

}  // namespace layercast::inline store
