#pragma once

#include <array>
#include <csignal>
#include <functional>
#include <vector>

namespace layercast::inline os {

// The signals by which a process ends through its own fault.
inline constexpr std::array kFatalSignals{SIGABRT, SIGBUS,  SIGFPE,  SIGILL, SIGSEGV,
                                          SIGSYS,  SIGTRAP, SIGXCPU, SIGXFSZ};

// While it lives, each of those that is not ignored first calls a function, and then does what it
// did before. They must end in the reverse order of their making.
class OnFatalSignal {
 public:
  // The function must be safe in a signal handler.
  explicit OnFatalSignal(std::function<void()> last_words);
  OnFatalSignal(const OnFatalSignal&) = delete;
  OnFatalSignal& operator=(const OnFatalSignal&) = delete;
  ~OnFatalSignal();

 private:
  static void handle(int number);

  const std::function<void()> last_words_;
  OnFatalSignal* const outer_;
  std::array<struct sigaction, NSIG> before_{};
  std::vector<char> stack_;  // For when the thread's own has overflowed.
  stack_t stack_before_{};
};

}  // namespace layercast::inline os
