#include "os/machine.h"

#include <gtest/gtest.h>

#include <array>

#include "os/control_groups.h"
#include "os/processor.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

class MachineTest : public testing::Test {
 protected:
  MachineTest() { put("proc/meminfo", "MemTotal: 64 kB\nMemAvailable:   10 kB\n"); }

  void put(const Path& file, std::string_view text) {
    make_directory((root / file).parent_path());
    write_file(root / file, text);
  }

  Machine machine() const { return this_machine(root.path()); }

  TemporaryDirectory root;
};

TEST_F(MachineTest, AProcessorsModelIsNeitherItsClockNorItsCount) {
  const auto model = [&](const std::string& text) {
    put("proc/cpuinfo", text);
    return processor_model(root.path());
  };
  const std::string one = "cpu family\t: 26\nmodel\t\t: 2\nmodel name\t: Server\n";
  EXPECT_EQ(model(one + "cpu MHz\t: 2700\n"), model(one + "cpu MHz\t: 4100\n\n" + one));
  EXPECT_NE(model(one), model("cpu family\t: 25\nmodel\t\t: 2\nmodel name\t: Server\n"));
  EXPECT_NE(model("CPU part\t: 0xd0c\n"), model("CPU part\t: 0xd40\n"));
}

TEST_F(MachineTest, GroupsWithoutLimitsLeaveTheWholeMachine) {
  const double cores = machine().cores;
  put("proc/self/cgroup", "2:cpu,cpuacct:/\n0::/a\n");
  put("sys/fs/cgroup/a/memory.max", "max\n");
  put("sys/fs/cgroup/a/cpu.max", "max 100000\n");
  put("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  put("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(machine().free_memory, 10240);
  EXPECT_EQ(machine().cores, cores);
}

TEST_F(MachineTest, AProcessIsHeldByADebuggerOrAFreezerAndNotByWaiting) {
  const auto held_in = [&](const std::string& state) {
    put("proc/7/stat", "7 (a) t (b) " + state + " 1 7\n");
    return is_held(7, root.path());
  };
  EXPECT_FALSE(is_held(7, root.path()));
  put("proc/7/cgroup", "6:freezer:/a/b\n0::/c\n");
  EXPECT_TRUE(held_in("t"));
  const std::array<std::array<std::string, 3>, 3> freezers{{
      {"freezer/a/b/freezer.state", "FROZEN\n", "THAWED\n"},
      {"c/cgroup.events", "populated 1\nfrozen 1\n", "populated 1\nfrozen 0\n"},
      {"unified/c/cgroup.events", "populated 1\nfrozen 1\n", "populated 1\nfrozen 0\n"},
  }};
  for (const auto& [file, frozen, thawed] : freezers) {
    put("sys/fs/cgroup/" + file, frozen);
    EXPECT_TRUE(held_in("S") && held_in("D")) << file;
    put("sys/fs/cgroup/" + file, thawed);
    EXPECT_FALSE(held_in("S") || held_in("D") || held_in("R")) << file;
  }
}

TEST_F(MachineTest, TheFullestGroupOfVersion2Counts) {
  put("proc/self/cgroup", "0::/a/b\n");
  put("sys/fs/cgroup/a/b/memory.max", "4000\n");
  put("sys/fs/cgroup/a/b/memory.current", "1000\n");
  put("sys/fs/cgroup/a/memory.max", "9000\n");
  put("sys/fs/cgroup/a/memory.current", "8500\n");
  put("sys/fs/cgroup/a/memory.stat", "anon 8200\ninactive_file 200\nactive_file 100\n");
  put("sys/fs/cgroup/a/cpu.max", "50000 100000\n");
  EXPECT_EQ(machine().free_memory, 800);
  EXPECT_EQ(machine().cores, 0.5);
}

TEST_F(MachineTest, MemoryEndsWhereAGroupWouldBeThrottledOrKilled) {
  put("proc/self/cgroup", "0::/a/b\n");
  put("sys/fs/cgroup/a/memory.current", "1000\n");
  const auto free_with = [&](std::string_view high, std::string_view max) {
    put("sys/fs/cgroup/a/memory.high", high);
    put("sys/fs/cgroup/a/memory.max", max);
    return machine().free_memory;
  };
  EXPECT_EQ(free_with("3000\n", "max\n"), 2000);
  EXPECT_EQ(free_with("3000\n", "4000\n"), 2000);
  EXPECT_EQ(free_with("5000\n", "4000\n"), 3000);
  EXPECT_EQ(free_with("500\n", "max\n"), 0);
  EXPECT_EQ(free_with("max\n", "max\n"), 10240);
}

// A container sees its own group as the root, although its path names the group in full.
TEST_F(MachineTest, KnowsVersion1InAContainer) {
  put("proc/self/cgroup", "4:memory:/docker/1\n3:cpuset:/\n2:cpu,cpuacct:/docker/1\n0::/\n");
  put("sys/fs/cgroup/memory/memory.limit_in_bytes", "5000\n");
  put("sys/fs/cgroup/memory/memory.usage_in_bytes", "4000\n");
  put("sys/fs/cgroup/memory/memory.stat", "inactive_file 1\ntotal_inactive_file 500\n");
  put("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "25000\n");
  put("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(machine().free_memory, 1500);
  EXPECT_EQ(machine().cores, 0.25);
}

}  // namespace
}  // namespace layercast
