#include "results/storage/database.h"

#include <fmt/core.h>
#include <sqlite3.h>

namespace layercast::inline results {
namespace {

constexpr int kBusyTimeoutMs = 30'000;

}  // namespace

Database::Database(Path file, const Schema& schema, bool writable) : file_(std::move(file)) {
  try {
    open(schema, writable);
  } catch (...) {
    roll_back_and_rethrow();
  }
}

void Database::open(const Schema& schema, bool writable) {
  const int mode = writable ? SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE : SQLite::OPEN_READONLY;
  // An absolute path cannot be mistaken for a "file:" address.
  const Path file = std::filesystem::absolute(file_);
  connection_.emplace(file.string(), mode | SQLite::OPEN_NOMUTEX, kBusyTimeoutMs);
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
  sync_directory(file.parent_path());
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
    const std::string message = fmt::format("cannot use {}: {}", file_.string(), error.what());
    const int code = error.getErrorCode();
    if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB) throw DamagedFile(message);
    throw MachineFailure(message);
  }
}

}  // namespace layercast::inline results
