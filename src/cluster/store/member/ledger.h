#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "cluster/store/records.h"
#include "core/base/files.h"
#include "results/storage/database.h"

namespace layercast::inline store {

// A member's own copy of the records, and all that it keeps from one etcd to the next. Calls block,
// and changes are synced before they return. They throw MachineFailure if the disk fails.
class Ledger {
 public:
  // Checks every record. A damaged file is set aside, as if the disk had been wiped. Throws
  // BadInput for a newer format.
  explicit Ledger(const Path& file);

  // The last generation that it has equalled, or 0.
  std::uint64_t generation();
  void set_generation(std::uint64_t generation);

  // The first `limit` records of the range.
  Records read(const KeyRange& range, std::size_t limit);
  bool holds(const std::string& key, std::uint64_t digest);
  std::uint64_t count(const KeyRange& range);
  // The start of the range that holds its first `records` records, or all of it.
  KeyRange front(const KeyRange& range, std::size_t records);

  // Overwrites what the keys held. With a range, it also deletes all other keys in it.
  void write(const Records& records, const std::optional<KeyRange>& replacing = {});

 private:
  void open(const Path& file);

  std::unique_ptr<Database> database_;
};

}  // namespace layercast::inline store
