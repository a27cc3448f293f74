#include "cluster/store/member/ledger.h"

#include <spdlog/spdlog.h>

#include "results/storage/damaged_files.h"

namespace layercast::inline store {
namespace {

constexpr Database::Schema kSchema{1, R"(
  CREATE TABLE IF NOT EXISTS generation (number INTEGER NOT NULL);
  CREATE TABLE IF NOT EXISTS records (key BLOB PRIMARY KEY, seal INTEGER, value BLOB))"};

// Covers the key too, so that a value cannot pass for another key's.
std::uint64_t seal_of(const std::string& key, std::uint64_t digest) {
  return digest_of(key) ^ digest;
}

std::uint64_t number_in(SQLite::Statement& row) {
  return row.executeStep() ? row.getColumn(0).getInt64() : 0;
}

}  // namespace

Ledger::Ledger(const Path& file) {
  try {
    open(file);
  } catch (const DamagedFile& damage) {
    spdlog::error("{}: going on without it, and keeping it as {}", damage.what(),
                  set_aside_place(file).string());
    database_.reset();
    set_aside(file);
    open(file);
  }
}

void Ledger::open(const Path& file) {
  database_ = std::make_unique<Database>(file, kSchema, true);
  database_->check_structure();
  generation();
  PageSize size;
  for (KeyRange rest{"", "\xff"};;) {
    const Records page = read(rest, size.records());
    if (page.empty()) return;
    size.learn(page);
    rest.begin = key_after(page.rbegin()->first);
  }
}

// A second row repeats it, except in the ledgers of release 0.3.0.
std::uint64_t Ledger::generation() {
  return database_->read([&] {
    SQLite::Statement& rows = database_->query("SELECT number FROM generation ORDER BY rowid");
    const std::uint64_t generation = number_in(rows);
    const std::uint64_t copy = rows.isDone() ? 0 : number_in(rows);
    if (copy != 0 && copy != generation) throw DamagedFile("the ledger's generation is damaged");
    return generation;
  });
}

void Ledger::set_generation(std::uint64_t generation) {
  database_->write([&] {
    database_->query("REPLACE INTO generation (rowid, number) VALUES (1, ?1), (2, ?1)", generation)
        .exec();
  });
}

Records Ledger::read(const KeyRange& range, std::size_t limit) {
  return database_->read([&] {
    Records records;
    SQLite::Statement& row = database_->query(
        "SELECT key, seal, value FROM records WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
        range.begin, range.end, limit);
    while (row.executeStep()) {
      const std::string key = row.getColumn(0).getString();
      const std::string& value = records[key] = row.getColumn(2).getString();
      if (seal_of(key, digest_of(value)) !=
          static_cast<std::uint64_t>(row.getColumn(1).getInt64())) {
        throw DamagedFile("a record in the store's ledger fails its checksum");
      }
    }
    return records;
  });
}

bool Ledger::holds(const std::string& key, std::uint64_t digest) {
  const Records found = read(only(key), 1);
  return !found.empty() && digest_of(found.begin()->second) == digest;
}

std::uint64_t Ledger::count(const KeyRange& range) {
  return database_->read([&] {
    return number_in(database_->query("SELECT count(*) FROM records WHERE key >= ? AND key < ?",
                                      range.begin, range.end));
  });
}

KeyRange Ledger::front(const KeyRange& range, std::size_t records) {
  return database_->read([&] {
    SQLite::Statement& next = database_->query(
        "SELECT key FROM records WHERE key >= ? AND key < ? ORDER BY key LIMIT 1 OFFSET ?",
        range.begin, range.end, records);
    return KeyRange{range.begin, next.executeStep() ? next.getColumn(0).getString() : range.end};
  });
}

// What stands already is left alone, since a commit that changes nothing needs no sync.
void Ledger::write(const Records& records, const std::optional<KeyRange>& replacing) {
  database_->write([&] {
    const auto erase = [this](const std::string& begin, const std::string& end) {
      database_->query("DELETE FROM records WHERE key >= ? AND key < ?", begin, end).exec();
    };
    std::string gap = replacing ? replacing->begin : "";
    for (const auto& [key, value] : records) {
      if (replacing) erase(std::exchange(gap, key_after(key)), key);
      database_
          ->query(
              "INSERT INTO records VALUES (?, ?, ?) ON CONFLICT (key) DO UPDATE SET "
              "seal = excluded.seal, value = excluded.value WHERE seal != excluded.seal",
              key, seal_of(key, digest_of(value)), value)
          .exec();
    }
    if (replacing) erase(gap, replacing->end);
  });
}

}  // namespace layercast::inline store
