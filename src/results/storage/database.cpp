#include "results/storage/database.h"

#include <fmt/core.h>
#include <sqlite3.h>

namespace layercast::inline results {
namespace {

constexpr int kBusyTimeoutMs = 30'000;
constexpr int kStamp = 0x4c637374;  // "Lcst", as SQLite's application_id.

std::string uri_of(const Path& file) {
  std::string uri = "file://";
  for (const unsigned char byte : std::filesystem::absolute(file).string()) {
    uri += byte == '/' ? "/" : fmt::format("%{:02x}", byte);
  }
  return uri;
}

SQLite::Database connect(const std::string& uri, int mode) {
  return {uri, mode | SQLite::OPEN_URI | SQLite::OPEN_NOMUTEX, kBusyTimeoutMs};
}

// A reader needs the log's two files, and cannot make them in a read-only copy that lacks them.
// But then no process is writing either, so it can do without locks, and without an absent log.
SQLite::Database connect_to_read(const Path& file) {
  std::error_code ignored;
  const bool has_log = std::filesystem::exists(file.string() + "-wal", ignored);
  const bool has_index = std::filesystem::exists(file.string() + "-shm", ignored);
  if ((has_log && has_index) || is_writable(std::filesystem::absolute(file).parent_path())) {
    return connect(uri_of(file), SQLite::OPEN_READONLY);
  }
  SQLite::Database alone =
      connect(uri_of(file) + (has_log ? "?vfs=unix-none" : "?immutable=1"), SQLite::OPEN_READONLY);
  alone.exec("PRAGMA locking_mode = EXCLUSIVE");
  return alone;
}

[[noreturn]] void throw_failure(const Path& file, const SQLite::Exception& error) {
  const std::string message = fmt::format("cannot use {}: {}", file.string(), error.what());
  const int code = error.getErrorCode();
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB) throw DamagedFile(message);
  if (code == SQLITE_FULL) throw full_disk(file);
  if (code == SQLITE_IOERR) refuse_full_disk(file);
  throw MachineFailure(message);
}

}  // namespace

void stamp_database(const Path& file) {
  try {
    connect(uri_of(file), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE)
        .exec(fmt::format(
            "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA application_id = {}",
            kStamp));
  } catch (const SQLite::Exception& error) {
    throw_failure(file, error);
  }
}

bool is_stamped_database(const Path& file) {
  try {
    return connect_to_read(file).execAndGet("PRAGMA application_id").getInt() == kStamp;
  } catch (const SQLite::Exception&) {
    return false;
  }
}

Database::Database(Path file, const Schema& schema, bool writable) : file_(std::move(file)) {
  try {
    open(schema, writable);
  } catch (...) {
    roll_back_and_rethrow();
  }
}

void Database::open(const Schema& schema, bool writable) {
  connection_ = writable ? connect(uri_of(file_), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE)
                         : connect_to_read(file_);
  refuse_newer_format(file_.string(), connection_->execAndGet("PRAGMA user_version").getUInt(),
                      schema.format);
  if (!writable) return;

  connection_->exec(
      "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA journal_size_limit = 8000000");
  // The log's files stay, emptied, because a reader that may not write cannot make them.
  int persist = 1;
  sqlite3_file_control(connection_->getHandle(), "main", SQLITE_FCNTL_PERSIST_WAL, &persist);
  // This commit is made at every opening. A process that was killed between a write and its sync
  // leaves rows that can be read but would not survive a power loss, and this syncs them.
  write([&] {
    connection_->exec(fmt::format("{}; PRAGMA user_version = {}", schema.tables, schema.format));
  });
  sync_directory(std::filesystem::absolute(file_).parent_path());
}

void Database::bind(SQLite::Statement& statement, int index, std::uint64_t number) {
  statement.bind(index, static_cast<std::int64_t>(number));
}

void Database::bind(SQLite::Statement& statement, int index, const std::string& blob) {
  statement.bind(index, blob.data(), static_cast<int>(blob.size()));
}

// A query that has rows left would hold on to its snapshot.
void Database::close_queries() {
  for (auto& entry : statements_) entry.second.tryReset();
}

void Database::commit() {
  close_queries();
  query("COMMIT").exec();
}

void Database::roll_back_and_rethrow() {
  close_queries();
  if (connection_) connection_->tryExec("ROLLBACK");
  try {
    throw;
  } catch (const SQLite::Exception& error) {
    throw_failure(file_, error);
  }
}

}  // namespace layercast::inline results
