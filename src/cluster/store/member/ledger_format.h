// A ledger's file, as Ledger and its salvage both read it.
#pragma once

#include <cstdint>
#include <string>

#include "cluster/store/records.h"
#include "results/storage/database.h"

namespace layercast::inline store {

inline constexpr Database::Schema kLedgerSchema{1, R"(
  CREATE TABLE IF NOT EXISTS generation (number INTEGER NOT NULL);
  CREATE TABLE IF NOT EXISTS records (key BLOB PRIMARY KEY, seal INTEGER, value BLOB))"};

// Covers the key too, so that a value cannot pass for another key's.
inline std::uint64_t seal_of(const std::string& key, const std::string& value) {
  return digest_of(key) ^ digest_of(value);
}

// Adds the row of key, seal and value, if they fit together.
inline bool add_if_sealed(SQLite::Statement& row, Records& records) {
  std::string key = row.getColumn(0).getString();
  std::string value = row.getColumn(2).getString();
  if (seal_of(key, value) != static_cast<std::uint64_t>(row.getColumn(1).getInt64())) return false;
  records[std::move(key)] = std::move(value);
  return true;
}

inline std::uint64_t number_in(SQLite::Statement& row) {
  return row.executeStep() ? row.getColumn(0).getInt64() : 0;
}

// A second row repeats it, except in the ledgers of release 0.3.0.
inline std::uint64_t generation_in(Database& ledger) {
  return ledger.read([&] {
    SQLite::Statement& rows = ledger.query("SELECT number FROM generation ORDER BY rowid");
    const std::uint64_t generation = number_in(rows);
    const std::uint64_t copy = rows.isDone() ? 0 : number_in(rows);
    if (copy != 0 && copy != generation) throw DamagedFile("the ledger's generation is damaged");
    return generation;
  });
}

}  // namespace layercast::inline store
