#include "os/fatal_signals.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "support/lower_limit.h"

namespace layercast {
namespace {

void abort_with_last_words() {
  const LowerLimit no_core_files(RLIMIT_CORE, 0);
  const OnFatalSignal hook([] { std::ignore = write(STDERR_FILENO, "farewell", 8); });
  raise(SIGABRT);
}

TEST(OnFatalSignalDeathTest, TheProcessHasItsLastWordsAndStillEndsByTheSignal) {
  EXPECT_EXIT(abort_with_last_words(), testing::KilledBySignal(SIGABRT), "farewell");
}

}  // namespace
}  // namespace layercast
