#include "results/replay/replay_store.h"

#include <utility>

#include "results/format/envelope.h"
#include "results/format/outcome_code.h"
#include "results/storage/damaged_files.h"
#include "results/storage/database.h"

namespace layercast::inline results {
namespace {

constexpr Database::Schema kSchema{
    1, "CREATE TABLE IF NOT EXISTS replays (segment INTEGER PRIMARY KEY, bytes BLOB NOT NULL)"};

}  // namespace

std::optional<Outcome> ReplayedSegment::of(std::uint32_t phone) const {
  const auto code = static_cast<std::uint8_t>(codes_[phone]);
  return code == 0 ? std::nullopt : std::optional(outcome_of(code - 1));
}

void ReplayedSegment::add(std::uint32_t phone, Outcome outcome) {
  codes_[phone] = static_cast<char>(code_of(outcome) + 1);
}

ReplayStore::ReplayStore(const RunDirectory& run) : run_(run) {}

ReplayStore::~ReplayStore() = default;

ReplayedSegment ReplayStore::find(std::uint32_t segment, PlanDigest plan) {
  ReplayedSegment found;
  found.key_ = {.run = run_.settings().id, .incarnation = plan, .segment = segment};
  try {
    if (std::error_code unknown; !database_ && exists(run_.replays_file(), unknown)) {
      database_ = std::make_unique<Database>(run_.replays_file(), kSchema, false);
    }
    if (database_) {
      found.codes_ = database_->read([&] {
        SQLite::Statement& row =
            database_->query("SELECT bytes FROM replays WHERE segment = ?", segment);
        return row.executeStep() ? unwrap({found.key_, row.getColumn(0).getString()}) : "";
      });
    }
  } catch (const Error&) {
    database_.reset();
  }
  found.codes_.resize(run_.settings().scenario.phones());
  return found;
}

void ReplayStore::put(const ReplayedSegment& replayed) {
  unsaved_.push_back(wrap(replayed.key_, replayed.codes_));
}

void ReplayStore::save() {
  const std::vector<Report> records = std::exchange(unsaved_, {});
  if (records.empty()) return;
  const auto write = [&] {
    Database database(run_.replays_file(), kSchema, true);
    database.write([&] {
      for (const Report& record : records) {
        database
            .query("INSERT OR REPLACE INTO replays VALUES (?, ?)", record.key.segment, record.bytes)
            .exec();
      }
    });
  };
  database_.reset();
  try {
    run_.refuse_if_gone();
    try {
      write();
    } catch (const DamagedFile&) {
      remove_database(run_.replays_file());
      write();
    }
  } catch (const Error&) {
    return;  // The directory may be read-only, or its disk full.
  }
}

}  // namespace layercast::inline results
