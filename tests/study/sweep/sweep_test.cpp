#include "study/sweep/sweep.h"

#include <gtest/gtest.h>

#include "core/base/parallel.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

// This also takes the planner's nested loops through ThreadSanitizer, on however few cores.
TEST(Sweep, FindsTheSameWithAnyNumberOfThreads) {
  const TemporaryDirectory folder;
  write_file(folder / "cell.toml", R"(
budget = 30
segments = 12
packet_bytes = 16
promise = 0.9
video = { layer_packets = [4, 6], variation = 0.3 }
group = [
  { name = "near", phones = 1000, target_layer = 2, loss = 0.05 },
  { name = "far", phones = 1000, target_layer = 1, loss = 0.2 },
]
)");
  const auto findings_with = [&](std::uint32_t threads) {
    const std::size_t before = use_threads(threads);
    Sweep sweep({.file = folder / "cell.toml"}, Grid({"budget=12,30"}), {});
    sweep.plan(true, threads);
    use_threads(before);
    return sweep.findings().dump();
  };
  EXPECT_EQ(findings_with(4), findings_with(1));
}

}  // namespace
}  // namespace layercast
