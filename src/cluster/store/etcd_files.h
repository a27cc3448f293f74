// Reads the files of an etcd that has ended.
//
// etcd cannot do this for us. Started on an old disk it would vote, and with --force-new-cluster it
// drops the entries that it does not know to be committed, which may be the only surviving copies
// of plans that did commit.
#pragma once

#include <compare>
#include <cstdint>
#include <istream>
#include <map>
#include <string_view>

#include "cluster/store/records.h"
#include "core/base/error.h"
#include "core/base/files.h"

namespace layercast::inline store {

// Of two logs, the one that ends at the greater position holds every committed entry that the
// other does (Ongaro and Ousterhout, "In Search of an Understandable Consensus Algorithm", 5.4.1).
struct Position {
  std::uint64_t generation = 0;
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const Position&) const = default;
};

// Where a log ends, and the records once all its entries are applied, committed or not.
struct Log {
  Position position;
  Records records;
};

// The log in etcd's data directory. It is empty if the generation never opened there.
// Throws DamagedFile if the files cannot be trusted.
Log read_etcd_directory(const Path& directory);

// etcd's database: the records as of one entry of the log.
struct EtcdDatabase {
  std::uint64_t applied_index = 0;
  Records records;
};

// Throws DamagedFile.
EtcdDatabase parse_database(std::string_view bytes);

// The entries of etcd's write-ahead log that a restarted etcd would hold.
class WriteAheadLog {
 public:
  struct Entry {
    std::uint64_t term = 0;
    Transaction transaction;  // Empty for any other kind of entry.
  };

  // Reads the next file. The log ends at the first torn or damaged record.
  void read(std::istream& file);

  // By index. A snapshot from the leader stands as an empty entry.
  const std::map<std::uint64_t, Entry>& entries() const { return entries_; }

 private:
  bool take_record(const std::string& bytes);
  bool take_entry(const std::string& bytes);
  bool take_snapshot(const std::string& bytes);

  std::map<std::uint64_t, Entry> entries_;
  std::uint32_t crc_ = 0;
  bool ended_ = false;
};

}  // namespace layercast::inline store
