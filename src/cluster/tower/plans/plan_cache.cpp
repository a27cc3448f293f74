#include "cluster/tower/plans/plan_cache.h"

#include <spdlog/spdlog.h>

#include "results/storage/database.h"

namespace layercast::inline tower {
namespace {

constexpr Database::Schema kSchema{1, R"(
  CREATE TABLE IF NOT EXISTS run (id INTEGER PRIMARY KEY, cluster INTEGER, settings BLOB);
  CREATE TABLE IF NOT EXISTS plans (segment INTEGER PRIMARY KEY, digest INTEGER, bytes BLOB))"};

}  // namespace

PlanCache::PlanCache(const Path& directory, std::uint64_t cluster_id)
    : file_(directory / "plans.db"), cluster_id_(cluster_id) {}

PlanCache::~PlanCache() = default;

Database& PlanCache::database() {
  if (!database_) database_ = std::make_unique<Database>(file_, kSchema, true);
  return *database_;
}

std::optional<PlanCache::Contents> PlanCache::load() {
  try {
    return database().read([this] { return read(); });
  } catch (const DamagedFile& error) {
    discard(error);
  } catch (const MachineFailure& error) {
    spdlog::warn("starting without the plans on disk: {}", error.what());
  }
  return std::nullopt;
}

std::optional<PlanCache::Contents> PlanCache::read() {
  SQLite::Statement& run =
      database_->query("SELECT settings FROM run WHERE cluster = ?", cluster_id_);
  if (!run.executeStep()) return std::nullopt;
  try {
    Contents contents{parse_run_settings(run.getColumn(0).getString())};
    SQLite::Statement& row = database_->query("SELECT digest, bytes FROM plans");
    while (row.executeStep()) {
      const Plan& plan = contents.plans.emplace_back(parse_plan(row.getColumn(1).getString()));
      if (digest(plan) != static_cast<PlanDigest>(row.getColumn(0).getInt64())) {
        throw BadInput("a plan differs from its digest");
      }
    }
    return contents;
  } catch (const BadInput& error) {
    throw DamagedFile(file_.string() + " is damaged: " + error.what());
  }
}

void PlanCache::discard(const DamagedFile& cause) {
  spdlog::warn("throwing away the plans on disk: {}", cause.what());
  database_.reset();
  for (const char* suffix : {"-wal", "-shm", ""}) {
    std::error_code ignored;
    std::filesystem::remove(file_.string() + suffix, ignored);
  }
}

void PlanCache::keep(const RunSettings& settings, std::span<const Plan> plans,
                     std::uint32_t oldest) {
  try {
    database().write([&] { write(settings, plans, oldest); });
  } catch (const DamagedFile& error) {
    discard(error);
    throw;
  }
}

void PlanCache::write(const RunSettings& settings, std::span<const Plan> plans,
                      std::uint32_t oldest) {
  Database& db = *database_;
  if (!db.query("SELECT 1 FROM run WHERE id = ? AND cluster = ?", settings.id, cluster_id_)
           .executeStep()) {
    db.query("DELETE FROM run").exec();
    db.query("DELETE FROM plans").exec();
    db.query("INSERT INTO run VALUES (?, ?, ?)", settings.id, cluster_id_, serialize(settings))
        .exec();
  }
  db.query("DELETE FROM plans WHERE segment < ?", oldest).exec();
  for (const Plan& plan : plans) {
    db.query("INSERT OR IGNORE INTO plans VALUES (?, ?, ?)", plan.segment, digest(plan),
             serialize(plan))
        .exec();
  }
}

}  // namespace layercast::inline tower
