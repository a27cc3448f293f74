#include "os/cpu_times.h"

#include <gmock/gmock.h>

#include <array>

#include "os/process.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST(CpuTimes, SumOnlyTheNamedCpusAndNeedThemAll) {
  const TemporaryDirectory root;
  make_directory(root / "proc");
  write_file(root / "proc/stat",
             "cpu  1 111 1 222 333 0\ncpu0 5 1 5 2 3 0 6 4\ncpu1 5 10 5 20 30 0 6 40\n"
             "cpu11 5 100 5 200 300 0 6 400\nintr 2 2 2 2 2 2\n");
  const CpuTimes times = cpu_times(std::array{0, 11}, root.path()).value_or(CpuTimes());
  EXPECT_EQ(times.niced, 1010ms);
  EXPECT_EQ(times.idle, 5050ms);
  EXPECT_EQ(times.stolen, 4040ms);
  EXPECT_FALSE(cpu_times(std::array{1, 2}, root.path()));
  EXPECT_FALSE(cpu_times(std::array{0}, root / "nowhere"));
}

TEST(OwnChildren, AreListed) {
  const Child child({.program = "/bin/sleep", .arguments = {"60"}});
  EXPECT_THAT(own_children(), testing::Optional(testing::Contains(child.pid())));
}

}  // namespace
}  // namespace layercast
