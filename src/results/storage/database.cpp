#include "results/storage/database.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sqlite3.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <set>

#include "core/base/exhausted.h"

namespace layercast::inline results {
namespace {

constexpr int kBusyTimeoutMs = 30'000;
constexpr unsigned kLastFormat = 9999;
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

// Without locks, and without the log's index, which would have to be written.
SQLite::Database connect_alone(const Path& file) {
  std::error_code ignored;
  const bool has_log = std::filesystem::exists(file.string() + "-wal", ignored);
  SQLite::Database alone =
      connect(uri_of(file) + (has_log ? "?vfs=unix-none" : "?immutable=1"), SQLite::OPEN_READONLY);
  alone.exec("PRAGMA locking_mode = EXCLUSIVE");
  return alone;
}

// A reader needs the log's two files, and cannot make them in a read-only copy that lacks them.
// But then no process is writing either.
SQLite::Database connect_to_read(const Path& file) {
  std::error_code ignored;
  const bool has_log = std::filesystem::exists(file.string() + "-wal", ignored);
  const bool has_index = std::filesystem::exists(file.string() + "-shm", ignored);
  if ((has_log && has_index) || is_writable(std::filesystem::absolute(file).parent_path())) {
    return connect(uri_of(file), SQLite::OPEN_READONLY);
  }
  return connect_alone(file);
}

// A file system that has gone read-only has nothing to sync.
void sync_database(const Path& file) {
  for (const char* suffix : {"", "-wal"}) {
    const Descriptor part(::open((file.string() + suffix).c_str(), O_RDONLY | O_CLOEXEC));
    if (part && fsync(part.get()) != 0 && errno != EROFS)
      throw_errno("cannot sync " + file.string());
  }
}

DamagedFile damaged(const Path& file, std::string_view sign) {
  return DamagedFile(fmt::format("cannot use {}: {}", file.string(), sign));
}

// Our statements are sound, so one that does not fit the file shows damage too.
[[noreturn]] void throw_failure(const Path& file, const SQLite::Exception& error) {
  const int code = error.getErrorCode();
  if (code == SQLITE_NOMEM) errno = ENOMEM;
  if ((code == SQLITE_NOMEM || code == SQLITE_CANTOPEN) && is_exhaustion(errno)) {
    throw_errno("cannot use " + file.string());
  }
  for (const int damage : {SQLITE_CORRUPT, SQLITE_NOTADB, SQLITE_ERROR, SQLITE_CONSTRAINT}) {
    if (code == damage) throw damaged(file, error.what());
  }
  // A bad sector. Within a statement SQLite itself calls that corruption, but not in the header.
  if (error.getExtendedErrorCode() == SQLITE_IOERR_CORRUPTFS) throw damaged(file, error.what());
  if (code == SQLITE_FULL) throw full_disk(file);
  if (code == SQLITE_IOERR) refuse_full_disk(file);
  throw MachineFailure(fmt::format("cannot use {}: {}", file.string(), error.what()));
}

bool lacks_room_for_index(const SQLite::Exception& error) {
  const int code = error.getExtendedErrorCode();
  return code == SQLITE_IOERR_SHMSIZE || code == SQLITE_IOERR_SHMOPEN;
}

std::set<std::string> definitions_in(const SQLite::Database& database) {
  std::set<std::string> definitions;
  SQLite::Statement row(database,
                        "SELECT printf('%s %s %s %s', type, name, tbl_name, sql) "
                        "FROM sqlite_schema");
  while (row.executeStep()) definitions.insert(row.getColumn(0).getString());
  return definitions;
}

bool has_tables(const SQLite::Database& database, const char* tables) {
  SQLite::Database model(":memory:", SQLite::OPEN_READWRITE);
  model.exec(tables);
  return std::ranges::includes(definitions_in(database), definitions_in(model));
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

bool has_other_tables(const Path& file, const char* tables) {
  try {
    return !has_tables(connect_to_read(file), tables);
  } catch (const SQLite::Exception&) {
    return false;
  }
}

Database::Database(Path file, const Schema& schema, Access access) : file_(std::move(file)) {
  try {
    try {
      open(schema, access);
    } catch (const SQLite::Exception& error) {
      // A reader makes the log's index only if no other process has the file open.
      if (access != Access::kReadOnly || !lacks_room_for_index(error)) throw;
      connection_.reset();
      open(schema, Access::kReadAlone);
    }
  } catch (...) {
    roll_back_and_rethrow();
  }
}

void Database::open(const Schema& schema, Access access) {
  if (file_.empty()) {
    connection_.emplace(":memory:", SQLite::OPEN_READWRITE).exec(schema.tables);
    return;
  }
  const bool writable = access == Access::kReadWrite;
  if (access == Access::kReadAlone) {
    sync_database(file_);
    connection_ = connect_alone(file_);
  } else {
    connection_ = writable ? connect(uri_of(file_), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE)
                           : connect_to_read(file_);
  }
  const unsigned format = connection_->execAndGet("PRAGMA user_version").getUInt();
  const bool rotten = format > kLastFormat || std::has_single_bit(format ^ schema.format);
  if (format > schema.format && rotten && has_tables(*connection_, schema.tables)) {
    throw damaged(file_, "its format number is damaged");
  }
  refuse_newer_format(file_.string(), format, schema.format);
  if (!definitions_in(*connection_).empty() && !has_tables(*connection_, schema.tables)) {
    throw damaged(file_, "its list of tables is damaged");
  }
  if (!writable) return;

  if (sqlite3_db_readonly(connection_->getHandle(), "main") == 1 &&
      ::access(file_.c_str(), W_OK) == 0) {
    throw damaged(file_, "its header forbids writing");
  }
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

void Database::keep_room() {
  room_ = Descriptor(::open(file_.c_str(), O_WRONLY | O_CLOEXEC));
  if (!room_) throw_errno("cannot open " + file_.string());
  reserved_ = lseek(room_.get(), 0, SEEK_END);
}

void Database::forget_pages() {
  sqlite3_db_release_memory(connection_->getHandle());
  if (room_) posix_fadvise(room_.get(), 0, 0, POSIX_FADV_DONTNEED);
}

void Database::reserve_room() {
  if (!room_) return;
  const std::int64_t size = size_with_log();
  if (size <= reserved_) return;
  // Some file systems cannot reserve. The write itself is sound without that.
  if (fallocate(room_.get(), FALLOC_FL_KEEP_SIZE, reserved_, size - reserved_) != 0 &&
      errno == ENOSPC) {
    throw full_disk(file_);
  }
  reserved_ = size;
}

std::int64_t Database::size_with_log() {
  return connection_->execAndGet("PRAGMA page_count").getInt64() *
         connection_->execAndGet("PRAGMA page_size").getInt64();
}

void Database::check_structure() { run_check("1"); }

void Database::check_structure(const char* table) { run_check(table); }

void Database::run_check(const std::string& scope) {
  read([&] {
    SQLite::Statement finding(*connection_, "PRAGMA integrity_check(" + scope + ")");
    finding.executeStep();
    if (const std::string text = finding.getColumn(0).getString(); text != "ok") {
      throw damaged(file_, text);
    }
  });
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
