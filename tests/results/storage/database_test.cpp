#include "results/storage/database.h"

#include <gtest/gtest.h>
#include <sqlite3.h>

#include "support/temporary_directory.h"

namespace layercast {
namespace {

// While it lives, it sees SQLite's writes and syncs of each write-ahead log that is opened.
class LogWatch {
 public:
  LogWatch() {
    plain_system = sqlite3_vfs_find(nullptr);
    system_ = *plain_system;
    system_.zName = "watched";
    system_.xOpen = open;
    sqlite3_vfs_register(&system_, /*makeDflt=*/1);
  }
  ~LogWatch() { sqlite3_vfs_unregister(&system_); }

  static inline int writes = 0;
  static inline int synced_writes = 0;

 private:
  static int open(sqlite3_vfs* /*system*/, const char* name, sqlite3_file* file, int flags,
                  int* granted) {
    const int status = plain_system->xOpen(plain_system, name, file, flags, granted);
    if (status != SQLITE_OK || (flags & SQLITE_OPEN_WAL) == 0) return status;
    plain = watched = *file->pMethods;
    watched.xWrite = [](sqlite3_file* log, const void* bytes, int size, sqlite3_int64 offset) {
      ++writes;
      return plain.xWrite(log, bytes, size, offset);
    };
    watched.xSync = [](sqlite3_file* log, int how) {
      synced_writes = writes;
      return plain.xSync(log, how);
    };
    file->pMethods = &watched;
    return status;
  }

  static inline sqlite3_vfs* plain_system = nullptr;
  static inline sqlite3_io_methods plain;
  static inline sqlite3_io_methods watched;
  sqlite3_vfs system_{};
};

TEST(Database, AWriteReturnsOnlyOnceItsLogIsSynced) {
  const LogWatch watch;
  const TemporaryDirectory folder;
  Database file(folder / "numbers.db", {1, "CREATE TABLE IF NOT EXISTS numbers (number INTEGER)"},
                Database::Access::kReadWrite);
  for (std::uint64_t number = 0; number < 3; ++number) {
    const int before = LogWatch::writes;
    file.write([&] { file.query("INSERT INTO numbers VALUES (?)", number).exec(); });
    EXPECT_GT(LogWatch::writes, before);
    EXPECT_EQ(LogWatch::synced_writes, LogWatch::writes);
  }
}

}  // namespace
}  // namespace layercast
