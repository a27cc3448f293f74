#include "results/storage/plan_store.h"

#include <utility>

#include "results/storage/damaged_files.h"
#include "results/storage/database.h"
#include "results/storage/raw_database.h"

namespace layercast::inline results {
namespace {

constexpr Database::Schema kSchema{
    1, "CREATE TABLE IF NOT EXISTS plans (segment INTEGER PRIMARY KEY, bytes BLOB NOT NULL)"};

constexpr std::size_t kPlansPerCommit = 100;

}  // namespace

PlanStore::PlanStore(Path file) : file_(std::move(file)) {}

PlanStore::~PlanStore() = default;

void PlanStore::add(std::span<const Plan> plans, std::uint32_t oldest) {
  const std::lock_guard lock(mutex_);
  if (!writable_) database_ = std::make_unique<Database>(file_, kSchema, true);
  writable_ = true;
  database_->write([&] {
    database_->query("DELETE FROM plans WHERE segment < ?", oldest).exec();
    for (const Plan& plan : plans) {
      database_->query("INSERT OR IGNORE INTO plans VALUES (?, ?)", plan.segment, serialize(plan))
          .exec();
    }
  });
}

bool PlanStore::open_for_reading() {
  if (!database_ && std::filesystem::exists(file_))
    database_ = std::make_unique<Database>(file_, kSchema, false);
  return database_ != nullptr;
}

std::vector<Plan> PlanStore::all() {
  const std::lock_guard lock(mutex_);
  if (!open_for_reading()) return {};
  return database_->read([&] {
    std::vector<Plan> plans;
    SQLite::Statement& row = database_->query("SELECT bytes FROM plans ORDER BY segment");
    try {
      while (row.executeStep()) plans.push_back(parse_plan(row.getColumn(0).getString()));
    } catch (const BadInput& error) {
      throw DamagedFile(file_.string() + " is damaged: " + error.what());
    }
    return plans;
  });
}

std::optional<Plan> PlanStore::find(std::uint32_t segment) {
  std::unique_lock lock(mutex_);
  if (!open_for_reading()) return std::nullopt;
  const auto bytes = database_->read([&]() -> std::optional<std::string> {
    SQLite::Statement& row = database_->query("SELECT bytes FROM plans WHERE segment = ?", segment);
    return row.executeStep() ? std::optional(row.getColumn(0).getString()) : std::nullopt;
  });
  if (!bytes && !checked_) {
    check_log(file_);
    database_->check_structure();
    checked_ = true;
  }
  lock.unlock();
  return bytes ? std::optional(parse_plan(*bytes)) : std::nullopt;
}

RangeSet PlanStore::segments() {
  const std::lock_guard lock(mutex_);
  if (!open_for_reading()) return {};
  check_log(file_);
  database_->check_structure();
  return database_->read([&] {
    RangeSet segments;
    SQLite::Statement& row = database_->query("SELECT segment FROM plans");
    while (row.executeStep()) segments.add(Range::only(row.getColumn(0).getUInt()));
    return segments;
  });
}

// The damaged file keeps its name until the new one has all that it could give.
void PlanStore::salvage(const std::function<bool(const Plan&)>& wanted) {
  const std::lock_guard lock(mutex_);
  database_.reset();
  writable_ = false;
  const Path draft = file_.string() + ".draft";
  remove_database(draft);
  try {
    PlanStore mended(draft);
    std::vector<Plan> plans;
    scavenge(file_, [&](const RawRecord& row) {
      if (row.values.size() != 2 || !row.values[1].blob) return;
      try {
        if (Plan plan = parse_plan(*row.values[1].blob); wanted(plan))
          plans.push_back(std::move(plan));
      } catch (const BadInput&) {
        return;
      }
      if (plans.size() == kPlansPerCommit) mended.add(std::exchange(plans, {}));
    });
    mended.add(plans);
  } catch (const MachineFailure&) {
    remove_database(draft);
    throw;
  }
  replace_damaged(file_, draft);
}

}  // namespace layercast::inline results
