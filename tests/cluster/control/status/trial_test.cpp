#include "cluster/control/status/trial.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace layercast
