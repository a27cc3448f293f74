#include "os/out_of_memory.h"

#include <gtest/gtest.h>

#include <csignal>

#include "support/temporary_directory.h"

namespace layercast {
namespace {

TEST(Blame, AKillIsInDoubtOnlyWhenTheKernelHasJustCountedOneForLackOfMemory) {
  const TemporaryDirectory folder;
  write_file(folder / "counts", "pgfault 9\noom_kill 4\n");
  OutOfMemoryWatch memory(folder / "counts");
  EXPECT_EQ(blame_for({.signal = SIGKILL}, memory), Blame::kOutside);
  EXPECT_EQ(blame_for({.signal = SIGSEGV}, memory), Blame::kOwn);
  EXPECT_EQ(blame_for({.exit_status = 4}, memory), Blame::kOwn);
  EXPECT_EQ(blame_for({.exit_status = 0}, memory), Blame::kOutside);

  write_file(folder / "counts", "pgfault 9\noom_kill 5\n");
  EXPECT_EQ(blame_for({.signal = SIGKILL}, memory), Blame::kInDoubt);
  EXPECT_EQ(blame_for({.signal = SIGTERM}, memory), Blame::kOutside);
}

}  // namespace
}  // namespace layercast
