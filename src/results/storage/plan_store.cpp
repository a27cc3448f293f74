#include "results/storage/plan_store.h"

#include "results/storage/database.h"

namespace layercast::inline results {
namespace {

constexpr Database::Schema kSchema{
    1, "CREATE TABLE IF NOT EXISTS plans (segment INTEGER PRIMARY KEY, bytes BLOB NOT NULL)"};

}  // namespace

PlanStore::PlanStore(Path file) : file_(std::move(file)) {}

PlanStore::~PlanStore() = default;

void PlanStore::add(std::span<const Plan> plans) {
  const std::lock_guard lock(mutex_);
  if (!writable_) database_ = std::make_unique<Database>(file_, kSchema, true);
  writable_ = true;
  database_->write([&] {
    for (const Plan& plan : plans) {
      database_->query("INSERT OR IGNORE INTO plans VALUES (?, ?)", plan.segment, serialize(plan))
          .exec();
    }
  });
}

std::optional<Plan> PlanStore::find(std::uint32_t segment) {
  std::unique_lock lock(mutex_);
  if (!database_) {
    if (!std::filesystem::exists(file_)) return std::nullopt;
    database_ = std::make_unique<Database>(file_, kSchema, false);
  }
  const std::string bytes = database_->read([&] {
    SQLite::Statement& row = database_->query("SELECT bytes FROM plans WHERE segment = ?", segment);
    return row.executeStep() ? row.getColumn(0).getString() : std::string();
  });
  lock.unlock();
  return bytes.empty() ? std::nullopt : std::optional(parse_plan(bytes));
}

}  // namespace layercast::inline results
