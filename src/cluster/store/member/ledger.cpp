#include "cluster/store/member/ledger.h"

#include <spdlog/spdlog.h>

#include "cluster/store/keys.h"
#include "cluster/store/member/ledger_format.h"
#include "cluster/store/member/ledger_salvage.h"
#include "results/storage/damaged_files.h"

namespace layercast::inline store {

Ledger::Ledger(const Path& file) {
  const auto start_anew = [&](const Error& damage) {
    spdlog::error("{}: keeping it as {}", damage.what(), set_aside_place(file).string());
    database_.reset();
    set_aside(file);
    open(file);
  };
  try {
    open(file);
  } catch (const DamagedFile& damage) {
    start_anew(damage);
  } catch (const BadInput& newer_format) {
    start_anew(newer_format);
  }
  if (generation() == 0 && exists(set_aside_place(file))) salvage(set_aside_place(file));
}

void Ledger::open(const Path& file) {
  database_ = std::make_unique<Database>(file, kLedgerSchema, true);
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

// The generation is set last, so a salvage that was cut short is repeated. One that is unknown
// ranks below all others, but above that of a ledger that has nothing to give.
void Ledger::salvage(const Path& damaged) {
  const std::uint64_t generation =
      salvage_ledger(damaged, [this](const Records& page) { write(page); });
  const std::uint64_t saved = count(client_keys());
  spdlog::warn("{} records were saved from {}", saved, damaged.string());
  if (saved > 0) set_generation(std::max<std::uint64_t>(generation, 1));
}

std::uint64_t Ledger::generation() { return generation_in(*database_); }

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
      if (!add_if_sealed(row, records)) {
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
void Ledger::write(const Records& records) {
  database_->write([&] {
    for (const auto& [key, value] : records) {
      database_
          ->query(
              "INSERT INTO records VALUES (?, ?, ?) ON CONFLICT (key) DO UPDATE SET "
              "seal = excluded.seal, value = excluded.value WHERE seal != excluded.seal",
              key, seal_of(key, value), value)
          .exec();
    }
    for (const auto& [key, value] : records) {
      if (!key.starts_with(deletion_keys().begin)) continue;
      for (const auto& [begin, end] : covered_by(parse_deletion_key(key))) {
        database_->query("DELETE FROM records WHERE key >= ? AND key < ?", begin, end).exec();
      }
    }
  });
}

}  // namespace layercast::inline store
