#include "cluster/tower/plans/plan_cache.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "core/scenario/load.h"
#include "results/storage/database.h"
#include "support/made_up_segment.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using testing::ElementsAre;

constexpr RunId kRun = 0x8000000000000077;

RunSettings settings_of(RunId id) {
  return {.id = id,
          .serial = 3,
          .scenario = load_scenario({.file = LAYERCAST_EXAMPLES "/tight-cell.toml"}).scenario};
}

Plan plan_of(std::uint32_t segment, std::uint64_t seed = 1, RunId run = kRun) {
  Plan plan = MadeUpSegment({{.bytes = 100, .packets = 2500}}, 100, seed).plan;
  plan.run = run;
  plan.segment = segment;
  return plan;
}

class PlanCacheTest : public testing::Test {
 protected:
  void keep(const Plan& plan, std::uint32_t oldest = 0) {
    cache->keep(settings, {&plan, 1}, oldest);
  }

  std::optional<PlanCache::Contents> restart() { return cache.emplace(disk.path()).load(); }

  void tamper(const char* statement) {
    cache.reset();
    SQLite::Database(disk / "plans.db", SQLite::OPEN_READWRITE).exec(statement);
  }

  TemporaryDirectory disk;
  RunSettings settings = settings_of(kRun);
  std::optional<PlanCache> cache{std::in_place, disk.path()};
};

TEST_F(PlanCacheTest, KeepsTheFirstPlanOfEachSegmentThatIsStillToCome) {
  EXPECT_FALSE(cache->load());
  keep(plan_of(0));
  keep(plan_of(1));
  keep(plan_of(1, 2));
  keep(plan_of(2), 1);
  const auto contents = restart();
  EXPECT_EQ(contents->settings.id, settings.id);
  EXPECT_THAT(contents->plans, ElementsAre(plan_of(1), plan_of(2)));
}

TEST_F(PlanCacheTest, ANewRunTakesNothingFromTheLast) {
  keep(plan_of(0));
  settings = settings_of(78);
  keep(plan_of(1, 1, 78));
  EXPECT_THAT(restart()->plans, ElementsAre(plan_of(1, 1, 78)));
}

TEST_F(PlanCacheTest, PlansBesideAnotherRunsSettingsCountForNothing) {
  keep(plan_of(0));
  const std::string earlier_settings = read_file(disk / "run.json");
  settings = settings_of(78);
  keep(plan_of(0, 1, 78));
  write_file(disk / "run.json", earlier_settings);
  EXPECT_FALSE(restart());
}

TEST_F(PlanCacheTest, PlansWithoutTheirSettingsCountForNothing) {
  keep(plan_of(0));
  std::filesystem::remove(disk / "run.json");
  EXPECT_FALSE(restart());
  keep(plan_of(1));
  EXPECT_THAT(restart()->plans, ElementsAre(plan_of(1)));
}

TEST_F(PlanCacheTest, ADamagedDiskCountsAsEmptyAndWorksAgain) {
  keep(plan_of(0));
  tamper("UPDATE plans SET bytes = substr(bytes, 2)");
  EXPECT_FALSE(restart());

  cache.reset();
  write_file(disk / "plans.db", std::string(8192, 'x'));
  EXPECT_FALSE(restart());
  keep(plan_of(4));
  EXPECT_THAT(restart()->plans, ElementsAre(plan_of(4)));
}

TEST_F(PlanCacheTest, NoFlippedBitPassesForOtherSettings) {
  keep(plan_of(0));
  const std::string whole = read_file(disk / "run.json");
  for (std::size_t byte = 0; byte < whole.size(); ++byte) {
    std::string damaged = whole;
    damaged[byte] ^= static_cast<char>(1 << byte % 3);
    std::ofstream(disk / "run.json") << damaged;
    ASSERT_FALSE(restart()) << damaged;
  }
}

TEST_F(PlanCacheTest, ANewerFormatIsRefused) {
  keep(plan_of(0));
  tamper("PRAGMA user_version = 2");
  EXPECT_THROW(restart(), BadInput);
}

TEST_F(PlanCacheTest, DoesNotGrowWithTheRun) {
  const auto size_after = [this](std::uint32_t first, std::uint32_t end) {
    for (std::uint32_t segment = first; segment < end; ++segment) keep(plan_of(segment), segment);
    restart();
    return std::filesystem::file_size(disk / "plans.db");
  };
  const auto early = size_after(0, 5);
  EXPECT_EQ(size_after(5, 50), early);
}

}  // namespace
}  // namespace layercast
