#include "results/storage/report_store.h"

#include <tuple>

#include "results/format/report.pb.h"
#include "results/format/stored_ranges.h"
#include "results/storage/database.h"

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
  wire::StoredRanges stored;
  if (!stored.ParseFromArray(column.getBlob(), column.getBytes())) {
    throw DamagedFile("a stored list of segments is damaged");
  }
  return from_stored(stored);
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
  row.executeStep();
  return {row.getColumn(0).getInt64(), row.getColumn(1).getInt64(), segments_in(row.getColumn(2))};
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

}  // namespace

ReportStore::ReportStore(const Path& file, Access access)
    : database_(std::make_unique<Database>(file, kSchema, access == Access::kReadWrite)) {}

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
    for (const auto& [key, writer] : writers) {
      database_
          ->query("UPDATE writers SET segments = ?1 WHERE number = ?2 AND segments IS NOT ?1",
                  to_stored(writer.segments).SerializeAsString(), writer.number)
          .exec();
    }
    return answers;
  });
}

std::optional<Report> ReportStore::find(const ReportKey& key) const {
  return database_->read([&] { return look_up(*database_, key); });
}

std::vector<Report> ReportStore::of_segment(RunId run, std::uint32_t segment) const {
  return database_->read([&] {
    SQLite::Statement& rows = database_->query(
        "SELECT host, incarnation, bytes FROM runs CROSS JOIN reports ON reports.run = runs.number "
        "CROSS JOIN writers ON writers.number = writer WHERE id = ? AND segment = ?",
        run, segment);
    std::vector<Report> reports;
    while (rows.executeStep()) {
      const IncarnationId incarnation = rows.getColumn(1).getInt64();
      reports.push_back({{run, rows.getColumn(0).getUInt(), incarnation, segment},
                         rows.getColumn(2).getString()});
    }
    return reports;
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
  return database_->read([&] {
    SQLite::Statement& rows = database_->query(
        "SELECT host, incarnation, segments FROM runs JOIN writers ON run = runs.number "
        "WHERE id = ?",
        run);
    Holdings held;
    while (rows.executeStep()) {
      const IncarnationId incarnation = rows.getColumn(1).getInt64();
      held[{rows.getColumn(0).getUInt(), incarnation}] = segments_in(rows.getColumn(2));
    }
    return held;
  });
}

void ReportStore::erase(RunId run) {
  database_->write([&] {
    for (const char* sql :
         {"DELETE FROM reports WHERE run = (SELECT number FROM runs WHERE id = ?)",
          "DELETE FROM writers WHERE run = (SELECT number FROM runs WHERE id = ?)",
          "DELETE FROM runs WHERE id = ?"}) {
      database_->query(sql, run).exec();
    }
  });
}

}  // namespace layercast::inline results
