#include "cluster/control/status/trial.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <fstream>
#include <future>
#include <set>

#include "core/scenario/load.h"
#include "core/scenario/run_settings.h"
#include "results/format/compression.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

TEST(TowersTrial, ReadsEveryFileThatIsDueBeforeAirTime) {
  const TemporaryDirectory folder;
  for (int segment = 0; segment < 120; ++segment) {
    write_file(folder / (std::to_string(segment) + "-1.bin"), std::string(300, 'v'));
  }
  write_file(folder / "long.toml", R"(
    segments = 120
    plan_ahead = 119
    packet_bytes = 100
    budget = 40
    video.files = "{segment}-{layer}.bin"
    group = [{ name = "all", phones = 4, target_layer = 1, loss = 0.1 }]
  )");
  const RunSettings settings{.id = 1,
                             .scenario = load_scenario({.file = folder / "long.toml"}).scenario};
  const TrialOrder order{settings.id, compress(serialize(settings))};
  make_directory(folder / "data");
  const auto obstacle = [&] {
    return try_run(order, {.role = RoleKind::kTower}, folder / "data", std::nullopt).obstacle;
  };
  EXPECT_EQ(obstacle(), "");
  std::filesystem::remove(folder / "110-1.bin");
  EXPECT_THAT(obstacle(), testing::HasSubstr("110-1.bin"));
}

TEST(HostsTrial, StartsItsReceiversInIdleTime) {
  const TemporaryDirectory folder;
  const RunSettings settings{
      .id = 1,
      .scenario = load_scenario({.file = LAYERCAST_EXAMPLES "/tight-cell.toml"}).scenario,
      .receivers_per_host = 64};
  const TrialOrder order{settings.id, compress(serialize(settings)), /*force=*/true};
  make_directory(folder / "data");
  std::future<TrialResult> trial = std::async(std::launch::async, [&] {
    return try_run(order, {.role = RoleKind::kHost}, folder / "data", std::nullopt);
  });
  std::set<int> policies;
  while (trial.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
    for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
      std::ifstream children(thread.path() / "children");
      for (pid_t child = 0; children >> child;) policies.insert(sched_getscheduler(child));
    }
  }
  policies.erase(-1);  // It had ended.
  EXPECT_EQ(trial.get().obstacle, "");
  EXPECT_THAT(policies, testing::ElementsAre(SCHED_IDLE));
  EXPECT_NE(sched_getscheduler(0), SCHED_IDLE);
}

}  // namespace
}  // namespace layercast
