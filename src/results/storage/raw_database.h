// An SQLite database and its log as plain bytes, for what SQLite will not tell: that a log is
// damaged, and what is left in a file that is. The layout is that of sqlite.org/fileformat2.html.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "core/base/files.h"

namespace layercast::inline results {

// Throws DamagedFile if the database's log breaks off before a commit that was synced. SQLite would
// take the break for the log's end and write over the rest, so ask before opening the database.
void check_log(const Path& database);
// Also if a commit stands at the break or behind it, or the log's index knows of one. A power loss
// can tear the last one so, but damage looks the same. For a file's owner, whom a salvage costs
// only time. This process must not have the database open.
void check_log_for_tears(const Path& database);

// A row of a table, or an entry of an index.
struct RawRecord {
  struct Value {
    std::uint64_t number = 0;
    std::optional<std::string_view> blob;
  };

  // Only in a table that has them. The column that names it is 0.
  std::optional<std::uint64_t> rowid;
  std::vector<Value> values;
};

// Shows all that has the shape of a record of integers and blobs, wherever it lies in the database
// or its log. It needs no header, schema or tree. Records may come twice, may have been deleted, or
// may be mere chance, so the caller must have checksums. This process must not have the database
// open. Throws MachineFailure if the files cannot be read.
void scavenge(const Path& database, const std::function<void(const RawRecord&)>& found);

}  // namespace layercast::inline results
