// An SQLite file as this part uses it: versioned, synced at every commit, and readable by other
// processes while one writes.
#pragma once

#include <SQLiteCpp/SQLiteCpp.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "core/base/error.h"
#include "core/base/files.h"
#include "results/storage/database_access.h"

namespace layercast::inline results {

// Gives a new file one bit that stays with it. The first Database to write it syncs that.
void stamp_database(const Path& file);
// False too if the file cannot be read.
bool is_stamped_database(const Path& file);
// Whether the file's list of tables can be read, and lacks some of these.
bool has_other_tables(const Path& file, const char* tables);

class Database {
 public:
  struct Schema {
    // At most 9999. Formats with the same tables must differ in two bits or more, so that a flipped
    // bit cannot pass for a newer format.
    unsigned format;
    const char* tables;  // CREATE TABLE IF NOT EXISTS statements.
  };

  using Access = DatabaseAccess;

  // Throws BadInput for a newer format, DamagedFile if the file is at fault, and MachineFailure
  // if the machine is. With an empty path, it lies in memory.
  Database(Path file, const Schema& schema, Access access);
  Database(Path file, const Schema& schema, bool writable)
      : Database(std::move(file), schema, writable ? Access::kReadWrite : Access::kReadOnly) {}

  // Reads the whole file, and throws DamagedFile unless its pages and indexes fit together.
  void check_structure();
  // The same for one table and its indexes.
  void check_structure(const char* table);

  // The next reads go to the file, and after `keep_room` to the disk itself.
  void forget_pages();

  // Moves the log into the file, so that the next write takes its room and no more. It does nothing
  // that a reader or the disk forbids.
  void reuse_log() { connection_->tryExec("PRAGMA wal_checkpoint(PASSIVE)"); }

  // Turns `reserve_room` on. The process must have no other connection to the file, because that
  // one would lose its locks when this one closes.
  void keep_room();
  // As the last step of a write: takes the disk's room for the pages that it adds, or throws. So a
  // disk that fills later cannot stop `reuse_log`.
  void reserve_room();

  // Runs `work` on one snapshot. Throws MachineFailure when SQLite fails.
  template <typename Work>
  auto read(const Work& work) {
    return transact("BEGIN", work);
  }

  // Commits all of `work` or none of it, and returns only after the sync.
  template <typename Work>
  auto write(const Work& work) {
    return transact("BEGIN IMMEDIATE", work);
  }

  // Inside read() or write(): the statement, prepared once, with integers and blobs bound.
  template <typename... Values>
  SQLite::Statement& query(const char* sql, const Values&... values) {
    SQLite::Statement& statement = statements_.try_emplace(sql, *connection_, sql).first->second;
    statement.tryReset();
    [[maybe_unused]] int index = 0;
    (bind(statement, ++index, values), ...);
    return statement;
  }

 private:
  template <typename Work>
  auto transact(const char* begin, const Work& work) {
    try {
      query(begin).exec();
      if constexpr (std::is_void_v<decltype(work())>) {
        work();
        commit();
      } else {
        auto result = work();
        commit();
        return result;
      }
    } catch (...) {
      roll_back_and_rethrow();
    }
  }

  static void bind(SQLite::Statement& statement, int index, std::uint64_t number);
  static void bind(SQLite::Statement& statement, int index, const std::string& blob);

  void open(const Schema& schema, Access access);
  void run_check(const std::string& scope);
  std::int64_t size_with_log();
  void close_queries();
  void commit();
  [[noreturn]] void roll_back_and_rethrow();

  Path file_;
  Descriptor room_;  // It must outlive the connection.
  std::int64_t reserved_ = 0;
  std::optional<SQLite::Database> connection_;
  // By the address of their text.
  std::map<const char*, SQLite::Statement> statements_;
};

}  // namespace layercast::inline results
