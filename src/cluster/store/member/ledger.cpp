#include "cluster/store/member/ledger.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "cluster/store/keys.h"
#include "results/storage/damaged_files.h"
#include "results/storage/raw_database.h"

namespace layercast::inline store {
namespace {

constexpr Database::Schema kSchema{1, R"(
  CREATE TABLE IF NOT EXISTS generation (number INTEGER NOT NULL);
  CREATE TABLE IF NOT EXISTS records (key BLOB PRIMARY KEY, seal INTEGER, value BLOB))"};

// They lie before the clients' keys, so they stay in this ledger. The first is of the latest note.
KeyRange note_keys() { return with_prefix("origin/"); }

// It names the value, so that it stays true whatever becomes of the record.
std::string note_key(const std::string& key, const std::string& value) {
  return fmt::format("{}{}/{:016x}", note_keys().begin, key, digest_of(value));
}

// Covers the key too, so that a value cannot pass for another key's.
std::uint64_t seal_of(std::string_view key, std::string_view value) {
  return digest_of(key) ^ digest_of(value);
}

std::uint64_t number_in(SQLite::Statement& row) {
  return row.executeStep() ? row.getColumn(0).getInt64() : 0;
}

// A second row repeats it, except in the ledgers of release 0.3.0.
std::uint64_t generation_in(Database& ledger) {
  return ledger.read([&] {
    SQLite::Statement& rows = ledger.query("SELECT number FROM generation ORDER BY rowid");
    const std::uint64_t generation = number_in(rows);
    const std::uint64_t copy = rows.isDone() ? 0 : number_in(rows);
    if (copy != 0 && copy != generation) throw DamagedFile("the ledger's generation is damaged");
    return generation;
  });
}

// One that is lost ranks below all others, but above that of a ledger that has nothing to give.
std::uint64_t generation_left_in(const Path& damaged) {
  try {
    Database ledger(damaged, kSchema, /*writable=*/false);
    return std::max<std::uint64_t>(generation_in(ledger), 1);
  } catch (const Error&) {
    return 1;
  }
}

}  // namespace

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
    if (has_other_tables(file, kSchema.tables)) throw;
    start_anew(newer_format);
  }
  if (generation() == 0 && exists(set_aside_place(file))) salvage(set_aside_place(file));
}

Ledger Ledger::copy_in_memory(const Path& file) {
  Ledger original;
  Ledger copy;
  copy.database_ = std::make_unique<Database>(Path(), kSchema, /*writable=*/true);
  original.open(file, DatabaseAccess::kReadAlone, [&](const Records& page) { copy.write(page); });
  const std::uint64_t generation = original.generation();
  if (generation == 0) throw MachineFailure(file.string() + " may not be filled yet");
  copy.database_->write([&] { copy.write_generation(generation); });
  return copy;
}

void Ledger::open(const Path& file, DatabaseAccess access,
                  const std::function<void(const Records&)>& show) {
  check_log_for_tears(file);
  database_ = std::make_unique<Database>(file, kSchema, access);
  database_->check_structure();
  generation();
  PageSize size;
  for (KeyRange rest{"", "\xff"};;) {
    const Records page = read(rest, size.records());
    if (page.empty()) return;
    if (show) show(page);
    size.learn(page);
    rest.begin = key_after(page.rbegin()->first);
  }
}

// Records that were deleted may turn up too, so the deletions are written after all else. The
// generation is set last, so a salvage that was cut short is repeated.
void Ledger::salvage(const Path& damaged) {
  Records page;
  Records deletions;
  std::map<std::string, std::set<std::string>> rivals;
  scavenge(damaged, [&](const RawRecord& row) {
    if (row.values.size() != 3 || !row.values[0].blob || !row.values[2].blob) return;
    const std::string key(*row.values[0].blob);
    const std::string_view value = *row.values[2].blob;
    if (key.empty() || seal_of(key, value) != row.values[1].number) return;
    const Records earlier = page.contains(key) ? Records{*page.find(key)} : read(only(key), 1);
    if (client_keys().contains(key) && !earlier.empty() && earlier.at(key) != value) {
      rivals[key].insert({earlier.at(key), std::string(value)});
    }
    (key.starts_with(deletion_keys().begin) ? deletions : page)[key] = value;
    if (page.size() == PageSize::kMostRecords) write(std::exchange(page, {}));
  });
  write(page);
  const bool sure = weed_out_overruled(rivals);
  write(deletions);
  const std::uint64_t saved = count(client_keys());
  spdlog::warn("{} records were saved from {}", saved, damaged.string());
  if (saved == 0) return;
  const std::uint64_t generation = sure ? generation_left_in(damaged) : 1;
  database_->write([&] { write_generation(generation); });
}

bool Ledger::weed_out_overruled(const std::map<std::string, std::set<std::string>>& rivals) {
  bool sure = true;
  for (const auto& [key, values] : rivals) {
    std::size_t standing = 0;
    for (const std::string& value : values) {
      if (count(only(unsettled_key(key, value))) > 0) continue;
      write({{key, value}});
      ++standing;
    }
    sure = sure && standing == 1;
  }
  // The value that took its place may be the one that was destroyed.
  const KeyRange copies = unsettled_keys();
  for (const auto& [copy, value] : read(copies, count(copies))) {
    const std::string key = copy.substr(copies.begin.size(), copy.rfind('/') - copies.begin.size());
    sure = sure && !holds(key, digest_of(value));
  }
  return sure;
}

std::uint64_t Ledger::generation() { return generation_in(*database_); }

void Ledger::set_generation(std::uint64_t generation) {
  database_->write([&] {
    write_generation(generation);
    const auto [begin, end] = note_keys();
    database_->query("DELETE FROM records WHERE key >= ? AND key < ?", begin, end).exec();
  });
}

void Ledger::write_generation(std::uint64_t generation) {
  database_->query("REPLACE INTO generation (rowid, number) VALUES (1, ?1), (2, ?1)", generation)
      .exec();
}

Records Ledger::notes_of_origin(const Records& records, std::uint64_t generation) {
  Records notes;
  for (const auto& [key, value] : records) notes[note_key(key, value)] = std::to_string(generation);
  if (!notes.empty()) notes[note_keys().begin] = std::to_string(generation);
  return notes;
}

std::uint64_t Ledger::generation_of(const std::string& key, const std::string& value) {
  return generation_by(note_key(key, value));
}

std::uint64_t Ledger::latest_generation() { return generation_by(note_keys().begin); }

std::uint64_t Ledger::generation_by(const std::string& note) {
  const Records found = read(only(note), 1);
  return std::max<std::uint64_t>(generation(), found.empty() ? 0 : std::stoull(found.at(note)));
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
      if (seal_of(key, value) != static_cast<std::uint64_t>(row.getColumn(1).getInt64())) {
        throw DamagedFile("a record in the store's ledger fails its checksum");
      }
    }
    return records;
  });
}

void Ledger::scrub() {
  constexpr std::size_t kRecords = 4;
  if (unscrubbed_.empty()) database_->forget_pages();
  const Records page = read({unscrubbed_, "\xff"}, kRecords);
  unscrubbed_ = page.size() < kRecords ? "" : key_after(page.rbegin()->first);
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
