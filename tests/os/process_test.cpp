#include "os/process.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>

#include "os/programs.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using testing::HasSubstr;

using testing::ThrowsMessage;

TEST(Child, TellsHowItEnded) {
  const TemporaryDirectory directory;
  Child shell({.program = find_program("sh"),
               .arguments = {"-c", "echo $WORD; exit 3"},
               .log = directory / "log",
               .environment = {{"WORD=hello"}}});
  EXPECT_EQ(shell.wait().exit_status, 3);
  EXPECT_EQ(read_file(directory / "log"), "hello\n");

  Child sleeper({.program = find_program("sleep"), .arguments = {"100"}});
  EXPECT_FALSE(sleeper.poll());
  sleeper.signal(SIGKILL);
  EXPECT_EQ(sleeper.wait().signal, SIGKILL);
}

TEST(Child, AndItsDescendantsKeepToTheirCpus) {
  const TemporaryDirectory directory;
  const int last = own_cpus().back();
  Child({.program = find_program("sh"),
         .arguments = {"-c", "grep Cpus_allowed_list /proc/self/status | cut -f 2"},
         .log = directory / "log",
         .cpus = {last}})
      .wait();
  EXPECT_EQ(read_file(directory / "log"), std::to_string(last) + "\n");
}

TEST(Child, ThatCannotStartThrows) {
  EXPECT_THAT([] { Child({.program = "/no/such/program"}); },
              ThrowsMessage<MachineFailure>(HasSubstr("No such file")));
}

}  // namespace
}  // namespace layercast
