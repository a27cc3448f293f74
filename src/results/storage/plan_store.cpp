#include "results/storage/plan_store.h"

#include "results/storage/database.h"

namespace layercast::inline results {
namespace {

constexpr Database::Schema kSchema{
    1, "CREATE TABLE IF NOT EXISTS plans (segment INTEGER PRIMARY KEY, bytes BLOB NOT NULL)"};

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
  const std::string bytes = database_->read([&] {
    SQLite::Statement& row = database_->query("SELECT bytes FROM plans WHERE segment = ?", segment);
    return row.executeStep() ? row.getColumn(0).getString() : std::string();
  });
  lock.unlock();
  return bytes.empty() ? std::nullopt : std::optional(parse_plan(bytes));
}

}  // namespace layercast::inline results
