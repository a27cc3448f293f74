#include "cluster/control/supervisor/supervised_node.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "core/base/error.h"
#include "os/programs.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

// A node that dies soon after its start is given ever more time, up to the longest wait.
constexpr Duration kSettled = 1s;
constexpr Duration kShortestWait = 20ms;
constexpr Duration kLongestWait = 500ms;
constexpr Duration kCutReminder = 50ms;
constexpr Duration kTimeToEnd = 5s;

std::vector<std::string> command_line(const NodeRequest& request) {
  std::vector<std::string> words{"node",   request.cluster,        request.name,
                                 "--data", request.data_directory, "--once"};
  if (request.tower.assume_independent) words.emplace_back("--assume-independent");
  if (request.address) words.push_back("--address=" + *request.address);
  if (request.port) words.push_back("--port=" + std::to_string(*request.port));
  return words;
}

}  // namespace

SupervisedNode::SupervisedNode(Loop& loop, NodeRequest request, Path log, Died died, Cpus cpus)
    : loop_(loop),
      request_(std::move(request)),
      log_(std::move(log)),
      died_(std::move(died)),
      later_cpus_(std::move(cpus.later_starts)) {
  // The child inherits this, so a cut that comes before its handlers does not kill it.
  std::signal(kCutSignal, SIG_IGN);
  std::signal(kHealSignal, SIG_IGN);
  start(cpus.first_start);
}

SupervisedNode::~SupervisedNode() {
  ask_to_end();
  const Instant limit = BootClock::now() + kTimeToEnd;
  while (child_ && !child_->poll() && BootClock::now() < limit) std::this_thread::sleep_for(2ms);
  end_child();
  for (const pid_t group : groups_) {
    while (TEMP_FAILURE_RETRY(waitpid(-group, nullptr, 0)) > 0) {
    }
  }
}

// A pause or a cut would outlast this supervisor, and keep the node's last reports on its disk.
void SupervisedNode::ask_to_end() {
  if (std::exchange(cut_reminder_, nullptr)) signal_node(kHealSignal);
  signal_node(SIGTERM);
  signal_group(SIGCONT);
}

void SupervisedNode::abort() {
  signal_node(SIGABRT);
  signal_group(SIGCONT);
  if (child_) child_->wait();
}

void SupervisedNode::start(const std::vector<int>& cpus) {
  if (child_ || down_.holds()) return;
  const HoldupWatch watch(request_);
  started_ = BootClock::now();
  failed_starts_.note_try(started_);
  child_.emplace(Launch{.program = this_program(),
                        .image = kThisImage,
                        .arguments = command_line(request_),
                        .log = log_,
                        .environment = failed_starts_.environment_for_child(),
                        .own_group = true,
                        .cpus = cpus});
  std::erase_if(groups_, [](pid_t group) { return kill(-group, 0) != 0; });
  groups_.push_back(child_->pid());
  if (paused_.holds()) signal_group(SIGSTOP);
}

// The node's own children die with it, but not one that was stopped before it could ask for that.
void SupervisedNode::end_child() {
  if (!child_) return;
  const pid_t group = child_->pid();
  child_.reset();
  kill(-group, SIGKILL);
}

void SupervisedNode::start_after(Duration delay) {
  restart_ = loop_.after(delay, [this] {
    try {
      start(later_cpus_);
    } catch (const MachineFailure& failure) {  // Out of processes or memory, which may pass.
      spdlog::error("{} did not start: {}", request_.name, failure.what());
      start_after(kLongestWait);
    }
  });
}

void SupervisedNode::check() {
  const std::optional<Ending> ending = child_ ? child_->poll() : std::nullopt;
  if (!ending) return;
  const HoldupWatch watch(request_);
  end_child();
  ending->is_own_fault() ? failed_starts_.note_failure(BootClock::now())
                         : failed_starts_.note_kill();
  const bool settled = BootClock::now() - started_ > kSettled;
  patience_ = settled ? 0ms : std::clamp(2 * patience_, kShortestWait, kLongestWait);
  start_after(patience_);
  died_(*ending);
}

void SupervisedNode::strike(FaultKind kind, Duration length) {
  switch (kind) {
    case FaultKind::kKill:
    case FaultKind::kRestart:
      end_child();
      failed_starts_.note_kill();
      return apply_for(down_, length, [this] { start_after(0ms); });
    case FaultKind::kPause:
      signal_group(SIGSTOP);
      return apply_for(paused_, length, [this] { signal_group(SIGCONT); });
    case FaultKind::kCut:
      apply_for(cut_, length, [this] { tell_cut(); });
      cut_reminder_ = loop_.every(kCutReminder, [this] { tell_cut(); });
      return tell_cut();
  }
}

// Said again and again from the first cut on: the process may be a new one, and two signals that
// are pending together arrive in no set order.
void SupervisedNode::tell_cut() { signal_node(cut_.holds() ? kCutSignal : kHealSignal); }

void SupervisedNode::apply_for(ActiveFault& fault, Duration length, std::function<void()> undo) {
  const Instant now = BootClock::now();
  fault.end = std::max(fault.end, now + length);
  fault.undo = std::move(undo);
  fault.timer = loop_.after(fault.end - now, [&fault] { fault.lift(); });
}

void SupervisedNode::lift_faults() {
  for (ActiveFault* fault : {&down_, &paused_, &cut_}) fault->lift();
}

void SupervisedNode::ActiveFault::lift() {
  if (holds()) std::exchange(*this, {}).undo();
}

void SupervisedNode::signal_group(int number) {
  if (child_) child_->signal_group(number);
}

void SupervisedNode::signal_node(int number) {
  if (child_) child_->signal(number);
}

}  // namespace layercast::inline control
