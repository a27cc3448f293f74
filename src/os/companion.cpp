#include "os/companion.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

#include "core/base/error.h"
#include "os/process.h"

namespace layercast::inline os {
namespace {

void keep_only_as_input(const Descriptor& input) {
  dup2(input.get(), STDIN_FILENO);
  close_range(STDOUT_FILENO, ~0U, 0);
  dup2(open("/dev/null", O_WRONLY), STDERR_FILENO);
}

void await_end_of_input() {
  char byte = 0;
  while (TEMP_FAILURE_RETRY(read(STDIN_FILENO, &byte, 1)) > 0) continue;
}

[[noreturn]] void live(const std::function<void(const AwaitParting&)>& life) {
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) std::signal(number, SIG_IGN);
  try {
    life(await_end_of_input);
  } catch (const std::exception&) {
    _exit(1);
  }
  _exit(0);
}

}  // namespace

Descriptor start_companion(const std::function<void(const AwaitParting&)>& life) {
  constexpr const char* kAttempt = "cannot start a second process";
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno(kAttempt);
  const Descriptor theirs(ends[0]);
  Descriptor ours(ends[1]);

  const pid_t between = fork();
  if (between < 0) throw_errno(kAttempt);
  if (between == 0) {
    keep_only_as_input(theirs);
    const pid_t companion = fork();
    if (companion == 0) live(life);
    _exit(companion < 0 ? errno : 0);
  }
  errno = Child(between).wait().exit_status;
  if (errno != 0) throw_errno(kAttempt);
  return ours;
}

}  // namespace layercast::inline os
