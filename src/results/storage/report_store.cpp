#include "results/storage/report_store.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "results/format/envelope.h"
#include "results/format/report.pb.h"
#include "results/format/stored_ranges.h"
#include "results/storage/database.h"
#include "results/storage/raw_database.h"

namespace layercast::inline results {
namespace {

// A report's row is about as small as its key would be in full, so it holds short numbers for the
// run and for its writer, which is an incarnation. Rows lie in the order in which they are written
// and read. A writer's row lists the segments that it has reports for.
constexpr Database::Schema kSchema{1, R"(
  CREATE TABLE IF NOT EXISTS runs (number INTEGER PRIMARY KEY, id INTEGER NOT NULL UNIQUE);
  CREATE TABLE IF NOT EXISTS writers (
    number INTEGER PRIMARY KEY, run INTEGER NOT NULL, host INTEGER NOT NULL,
    incarnation INTEGER NOT NULL, segments BLOB, UNIQUE (run, host, incarnation));
  CREATE TABLE IF NOT EXISTS reports (
    run INTEGER, segment INTEGER, writer INTEGER, bytes BLOB NOT NULL,
    PRIMARY KEY (run, segment, writer)) WITHOUT ROWID)"};

struct Writer {
  std::int64_t run = 0;
  std::int64_t number = 0;
  RangeSet segments;
};

RangeSet segments_in(const SQLite::Column& column) {
  constexpr std::uint64_t kEnd = std::uint64_t{kIncarnationRecord} + 1;
  wire::StoredRanges stored;
  if (stored.ParseFromArray(column.getBlob(), column.getBytes()) &&
      std::ranges::all_of(stored.runs(), [](std::uint64_t length) { return length <= kEnd; })) {
    RangeSet segments = from_stored(stored);
    if (segments.empty() || segments.ranges().back().end <= kEnd) return segments;
  }
  throw DamagedFile("a stored list of segments is damaged");
}

Writer enrol(Database& database, const ReportKey& key) {
  database.query("INSERT OR IGNORE INTO runs (id) VALUES (?)", key.run).exec();
  database
      .query(
          "INSERT OR IGNORE INTO writers (run, host, incarnation) "
          "SELECT number, ?2, ?3 FROM runs WHERE id = ?1",
          key.run, key.host, key.incarnation)
      .exec();
  SQLite::Statement& row = database.query(
      "SELECT run, writers.number, segments FROM runs JOIN writers ON run = runs.number "
      "WHERE id = ? AND host = ? AND incarnation = ?",
      key.run, key.host, key.incarnation);
  if (!row.executeStep()) throw DamagedFile("a stored list of incarnations is damaged");
  return {row.getColumn(0).getInt64(), row.getColumn(1).getInt64(), segments_in(row.getColumn(2))};
}

void save_list(Database& database, const Writer& writer) {
  database
      .query("UPDATE writers SET segments = ?1 WHERE number = ?2 AND segments IS NOT ?1",
             to_stored(writer.segments).SerializeAsString(), writer.number)
      .exec();
}

// Strikes them off their lists too. Returns whether there were any.
bool erase_first_rows(Database& database, RunId run) {
  // The log gets a copy of every page that is freed.
  constexpr std::int64_t kBytesAtOnce = 128 << 10;
  constexpr std::int64_t kBesideARow = 16;
  std::map<std::int64_t, Writer> writers;
  std::int64_t number = 0;
  std::int64_t last_segment = 0;
  std::int64_t last_writer = 0;
  SQLite::Statement& row = database.query(
      "SELECT reports.run, segment, writer, length(bytes), segments FROM reports "
      "LEFT JOIN writers ON writers.number = writer "
      "WHERE reports.run = (SELECT number FROM runs WHERE id = ?) ORDER BY segment, writer",
      run);
  for (std::int64_t bytes = 0; bytes < kBytesAtOnce && row.executeStep();) {
    number = row.getColumn(0).getInt64();
    last_segment = row.getColumn(1).getInt64();
    last_writer = row.getColumn(2).getInt64();
    bytes += row.getColumn(3).getInt64() + kBesideARow;
    const auto [entry, unseen] = writers.try_emplace(last_writer);
    if (unseen) entry->second = {number, last_writer, segments_in(row.getColumn(4))};
    entry->second.segments.remove(Range::only(last_segment));
  }
  row.reset();
  if (writers.empty()) return false;
  database
      .query("DELETE FROM reports WHERE run = ? AND (segment, writer) <= (?, ?)", number,
             last_segment, last_writer)
      .exec();
  for (const auto& [key, writer] : writers) save_list(database, writer);
  return true;
}

std::optional<Report> look_up(Database& database, const ReportKey& key) {
  SQLite::Statement& row = database.query(
      "SELECT bytes FROM runs JOIN writers ON writers.run = runs.number "
      "JOIN reports ON reports.run = runs.number AND writer = writers.number "
      "WHERE id = ? AND host = ? AND incarnation = ? AND segment = ?",
      key.run, key.host, key.incarnation, key.segment);
  if (!row.executeStep()) return std::nullopt;
  return Report{key, row.getColumn(0).getString()};
}

Stored insert(Database& database, Writer& writer, const Report& report) {
  const std::uint64_t segment = report.key.segment;
  if (writer.segments.contains(segment)) {
    return look_up(database, report.key) == report ? Stored::kRepeat : Stored::kConflict;
  }
  database
      .query("INSERT INTO reports VALUES (?, ?, ?, ?)", writer.run, segment, writer.number,
             report.bytes)
      .exec();
  writer.segments.add(Range::only(segment));
  return Stored::kNew;
}

Range filed_under(std::uint32_t segment) {
  if (segment == kFirstReading) return {kFirstReading, kFirstMark};
  return {segment == kIncarnationRecord ? kFirstMark : segment, std::uint64_t{segment} + 1};
}

std::vector<Report> rows_of(Database& database, RunId run, std::uint32_t segment) {
  const Range wanted = filed_under(segment);
  SQLite::Statement& rows = database.query(
      "SELECT host, incarnation, segment, bytes FROM runs "
      "CROSS JOIN reports ON reports.run = runs.number "
      "CROSS JOIN writers ON writers.number = writer WHERE id = ? AND segment >= ? AND segment < ?",
      run, wanted.begin, wanted.end);
  std::vector<Report> reports;
  while (rows.executeStep()) {
    const IncarnationId incarnation = rows.getColumn(1).getInt64();
    reports.push_back({{run, rows.getColumn(0).getUInt(), incarnation, rows.getColumn(2).getUInt()},
                       rows.getColumn(3).getString()});
    // A damaged tree may lead to other rows.
    const std::uint32_t found = reports.back().key.segment;
    if (found < wanted.begin || found >= wanted.end) reports.pop_back();
  }
  return reports;
}

Holdings lists_of(Database& database, RunId run) {
  SQLite::Statement& rows = database.query(
      "SELECT host, incarnation, segments FROM runs JOIN writers ON run = runs.number "
      "WHERE id = ?",
      run);
  Holdings held;
  while (rows.executeStep()) {
    const IncarnationId incarnation = rows.getColumn(1).getInt64();
    held[{rows.getColumn(0).getUInt(), incarnation}] = segments_in(rows.getColumn(2));
  }
  return held;
}

// Each row strikes its segment off its writer's list, and nothing may be left.
void verify_rows(Database& database) {
  std::map<std::pair<std::int64_t, std::int64_t>, std::pair<ReportKey, RangeSet>> lists;
  SQLite::Statement& writer = database.query(
      "SELECT run, writers.number, id, host, incarnation, segments "
      "FROM writers JOIN runs ON run = runs.number");
  while (writer.executeStep()) {
    const ReportKey key{static_cast<RunId>(writer.getColumn(2).getInt64()),
                        writer.getColumn(3).getUInt(),
                        static_cast<IncarnationId>(writer.getColumn(4).getInt64())};
    lists[{writer.getColumn(0).getInt64(), writer.getColumn(1).getInt64()}] = {
        key, segments_in(writer.getColumn(5))};
  }
  SQLite::Statement& row = database.query("SELECT run, writer, segment, bytes FROM reports");
  while (row.executeStep()) {
    auto& [key, listed] = lists[{row.getColumn(0).getInt64(), row.getColumn(1).getInt64()}];
    if (!row.getColumn(2).isInteger() || !listed.contains(row.getColumn(2).getInt64())) {
      throw DamagedFile("a stored report is on no list");
    }
    key.segment = row.getColumn(2).getUInt();
    listed.remove(Range::only(key.segment));
    const Report report{key, row.getColumn(3).getString()};
    if (!is_whole(report)) throw DamagedFile("a stored report fails its checksum");
    refuse_if_newer(report);
  }
  for (const auto& [numbers, list] : lists) {
    if (!list.second.empty()) throw DamagedFile("a listed report is gone");
  }
}

// What a row's short numbers may stand for. Each name lies in its table and again in an index.
struct Names {
  std::map<std::uint64_t, std::set<RunId>> runs;
  std::map<std::uint64_t, std::set<std::pair<std::uint32_t, IncarnationId>>> writers;

  void learn(const RawRecord& record) {
    const auto at = [&](std::size_t column) { return record.values[column].number; };
    const std::size_t columns = record.values.size();
    if (record.rowid) {
      if (columns == 2) runs[*record.rowid].insert(at(1));
      if (columns == 5) writers[*record.rowid].emplace(at(2), at(3));
    } else {
      if (columns == 2) runs[at(1)].insert(at(0));
      if (columns == 4 && !record.values[3].blob) writers[at(3)].emplace(at(1), at(2));
    }
  }
};

}  // namespace

std::vector<ReportKey> keys_under(std::uint32_t segment, RunId run, const Holdings& holdings,
                                  std::size_t most_of_one) {
  const Range wanted = filed_under(segment);
  std::vector<ReportKey> keys;
  for (const auto& [writer, held] : holdings) {
    const std::size_t most = keys.size() + most_of_one;
    for (const Range range : held.ranges()) {
      const std::uint64_t end = std::min(range.end, wanted.end);
      for (auto at = std::max(range.begin, wanted.begin); at < end && keys.size() < most; ++at) {
        keys.push_back({run, writer.first, writer.second, static_cast<std::uint32_t>(at)});
      }
    }
  }
  return keys;
}

ReportStore::ReportStore(const Path& file, Access access)
    : database_(std::make_unique<Database>(file, kSchema, access)) {}

ReportStore::~ReportStore() = default;

std::vector<Stored> ReportStore::add(std::span<const Report> reports) {
  return database_->write([&] {
    std::map<std::tuple<RunId, std::uint32_t, IncarnationId>, Writer> writers;
    std::vector<Stored> answers;
    answers.reserve(reports.size());
    for (const Report& report : reports) {
      const ReportKey& key = report.key;
      const auto [entry, unseen] = writers.try_emplace({key.run, key.host, key.incarnation});
      if (unseen) entry->second = enrol(*database_, key);
      answers.push_back(insert(*database_, entry->second, report));
    }
    for (const auto& [key, writer] : writers) save_list(*database_, writer);
    database_->reserve_room();
    return answers;
  });
}

void ReportStore::try_adding(std::size_t bytes) {
  database_->write([&] {
    // No run has the number 0.
    database_->query("INSERT INTO reports VALUES (0, 0, 0, zeroblob(?))", bytes).exec();
    database_->reserve_room();
    database_->query("DELETE FROM reports WHERE run = 0").exec();
  });
}

std::optional<Report> ReportStore::find(const ReportKey& key) const {
  return database_->read([&] { return look_up(*database_, key); });
}

std::vector<Report> ReportStore::of_segment(RunId run, std::uint32_t segment) const {
  return database_->read([&] { return rows_of(*database_, run, segment); });
}

ReportStore::Segment ReportStore::checked_segment(RunId run, std::uint32_t segment) const {
  return database_->read([&] {
    Segment found{rows_of(*database_, run, segment)};
    try {
      std::vector<ReportKey> keys(found.reports.size());
      std::ranges::transform(found.reports, keys.begin(), &Report::key);
      std::ranges::sort(keys);
      found.as_listed =
          keys == keys_under(segment, run, lists_of(*database_, run), keys.size() + 1);
    } catch (const DamagedFile&) {
      found.as_listed = false;
    }
    return found;
  });
}

std::vector<RunId> ReportStore::runs() const {
  return database_->read([&] {
    SQLite::Statement& rows = database_->query("SELECT id FROM runs ORDER BY number");
    std::vector<RunId> ids;
    while (rows.executeStep()) ids.push_back(rows.getColumn(0).getInt64());
    return ids;
  });
}

Holdings ReportStore::holdings(RunId run) const {
  return database_->read([&] { return lists_of(*database_, run); });
}

void ReportStore::keep_room_to_erase() { database_->keep_room(); }

bool ReportStore::erase_some(RunId run) {
  database_->reuse_log();
  return database_->write([&] {
    if (erase_first_rows(*database_, run)) return false;
    database_->query("DELETE FROM writers WHERE run = (SELECT number FROM runs WHERE id = ?)", run)
        .exec();
    database_->query("DELETE FROM runs WHERE id = ?", run).exec();
    return true;
  });
}

void ReportStore::verify() const {
  database_->check_structure();
  database_->read([&] { verify_rows(*database_); });
}

void ReportStore::forget_pages() { database_->forget_pages(); }

void ReportStore::verify_lists() const {
  for (const char* table : {"runs", "writers"}) database_->check_structure(table);
}

void scavenge_reports(const Path& file, const std::function<void(Report)>& found) {
  Names names;
  scavenge(file, [&](const RawRecord& record) { names.learn(record); });
  // Many names are chance, so the one that fitted a writer's last row is tried first.
  std::map<std::pair<std::uint64_t, std::uint64_t>, ReportKey> fitted;
  scavenge(file, [&](const RawRecord& row) {
    if (row.rowid || row.values.size() != 4 || !row.values[3].blob) return;
    const std::pair numbers(row.values[0].number, row.values[2].number);
    const auto fits = [&](ReportKey key) {
      key.segment = static_cast<std::uint32_t>(row.values[1].number);
      Report report{key, std::string(*row.values[3].blob)};
      if (!is_whole(report)) return false;
      fitted[numbers] = key;
      found(std::move(report));
      return true;
    };
    if (fitted.contains(numbers) && fits(fitted.at(numbers))) return;
    for (const RunId run : names.runs[numbers.first]) {
      for (const auto& [host, incarnation] : names.writers[numbers.second]) {
        if (fits({run, host, incarnation})) return;
      }
    }
  });
}

}  // namespace layercast::inline results
