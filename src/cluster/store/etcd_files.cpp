#include "cluster/store/etcd_files.h"

#include <algorithm>
#include <charconv>
#include <fstream>
#include <limits>
#include <set>

namespace layercast::inline store {
namespace {

std::set<Path> files_in(const Path& directory, std::string_view ending) {
  std::set<Path> files;
  if (!exists(directory)) return files;
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    if (file.path().string().ends_with(ending)) files.insert(file.path());
  }
  return files;
}

WriteAheadLog read_write_ahead_log(const Path& directory) {
  WriteAheadLog log;
  for (const Path& path : files_in(directory, ".wal")) {
    std::ifstream file(path, std::ios::binary);
    log.read(file);
    if (!file.is_open() || file.bad()) throw_errno("cannot read " + path.string());
  }
  return log;
}

// Beside `db` there may be a `*.snap.db` from the leader that etcd was about to put in its place.
EtcdDatabase read_newest_database(const Path& directory) {
  if (!exists(directory / "db")) throw DamagedFile("etcd's database is missing");
  EtcdDatabase newest;
  for (const Path& path : files_in(directory, "db")) {
    EtcdDatabase database =
        parse_database(read_file(path, std::numeric_limits<std::size_t>::max()));
    if (database.applied_index >= newest.applied_index) newest = std::move(database);
  }
  return newest;
}

void apply(const Transaction& transaction, Records& records) {
  const auto stored = [&](const std::string& key) { return records.contains(key); };
  if (std::ranges::any_of(transaction.absent, stored)) return;
  if (!std::ranges::all_of(transaction.present, stored)) return;
  for (const auto& [key, value] : transaction.puts) records[key] = value;
  for (const KeyRange& range : transaction.deletes) {
    records.erase(records.lower_bound(range.begin),
                  records.lower_bound(std::max(range.begin, range.end)));
  }
}

}  // namespace

Log read_etcd_directory(const Path& directory) {
  const WriteAheadLog write_ahead = read_write_ahead_log(directory / "member/wal");
  if (write_ahead.entries().empty()) return {};
  EtcdDatabase database = read_newest_database(directory / "member/snap");

  Log log{.records = std::move(database.records)};
  for (const auto& [index, entry] : write_ahead.entries()) {
    if (index > database.applied_index) apply(entry.transaction, log.records);
    log.position = {.term = entry.term, .index = index};
  }
  const auto open = log.records.extract(kOpenKey);
  if (!open) return {};
  const std::string& number = open.mapped();
  std::from_chars(number.data(), number.data() + number.size(), log.position.generation);
  return log;
}

}  // namespace layercast::inline store
