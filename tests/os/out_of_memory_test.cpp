#include "os/out_of_memory.h"

#include <gtest/gtest.h>

#include <csignal>

#include "support/temporary_directory.h"

namespace layercast {
namespace {

TEST(OwnFault, AKillIsPutDownToMemoryOnlyWhenTheKernelHasJustCountedOne) {
  const TemporaryDirectory folder;
  write_file(folder / "counts", "pgfault 9\noom_kill 4\n");
  OutOfMemoryWatch memory(folder / "counts");
  EXPECT_FALSE(is_own_fault({.signal = SIGKILL}, memory));
  EXPECT_TRUE(is_own_fault({.signal = SIGSEGV}, memory));
  EXPECT_TRUE(is_own_fault({.exit_status = 4}, memory));
  EXPECT_FALSE(is_own_fault({.exit_status = 0}, memory));

  write_file(folder / "counts", "pgfault 9\noom_kill 5\n");
  EXPECT_TRUE(is_own_fault({.signal = SIGKILL}, memory));
  EXPECT_FALSE(is_own_fault({.signal = SIGTERM}, memory));
}

}  // namespace
}  // namespace layercast
