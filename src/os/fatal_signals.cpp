#include "os/fatal_signals.h"

#include <atomic>
#include <utility>

namespace layercast::inline os {
namespace {

constexpr std::size_t kStackBytes = 128 << 10;

std::atomic<OnFatalSignal*> innermost = nullptr;

}  // namespace

OnFatalSignal::OnFatalSignal(std::function<void()> last_words)
    : last_words_(std::move(last_words)), outer_(innermost.exchange(this)), stack_(kStackBytes) {
  const stack_t stack{.ss_sp = stack_.data(), .ss_flags = 0, .ss_size = stack_.size()};
  sigaltstack(&stack, &stack_before_);
  struct sigaction action {};
  action.sa_handler = handle;
  action.sa_flags = SA_ONSTACK;
  for (const int number : kFatalSignals) {
    sigaction(number, nullptr, &before_[number]);
    if (before_[number].sa_handler != SIG_IGN) sigaction(number, &action, nullptr);
  }
}

OnFatalSignal::~OnFatalSignal() {
  for (const int number : kFatalSignals) sigaction(number, &before_[number], nullptr);
  sigaltstack(&stack_before_, nullptr);
  innermost = outer_;
}

void OnFatalSignal::handle(int number) {
  for (const OnFatalSignal* one = innermost; one != nullptr; one = one->outer_) {
    one->last_words_();
    sigaction(number, &one->before_[number], nullptr);
  }
  raise(number);
}

}  // namespace layercast::inline os
