#include "cluster/host/receivers/receiver_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/receiver/timetable.h"
#include "core/base/error.h"
#include "os/machine.h"

namespace layercast::inline host {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryAfterRefusal = 100ms;

// None starts without a phone.
std::uint32_t receivers_of(const RunSettings& settings, std::uint32_t host) {
  return std::min(settings.receivers_per_host, settings.assignment().seats(host));
}

std::uint32_t waves_among(const RunSettings& settings, std::uint32_t host, std::uint32_t hosts) {
  return waves_for(settings.scenario, hosts * receivers_of(settings, host), this_machine().cores);
}

}  // namespace

ReceiverPool::ReceiverPool(const RunSettings& settings, std::uint32_t host, Path memory_counts,
                           std::uint32_t hosts_here)
    : settings_(settings),
      host_(host),
      starter_(settings, host, {}, waves_among(settings, host, hosts_here)),
      memory_watch_(std::move(memory_counts)) {
  const PhoneAssignment assignment = settings.assignment();
  const std::uint32_t receivers = receivers_of(settings, host);
  for (std::uint32_t i = 0; i < receivers; ++i) {
    receivers_.emplace_back(settings, PhoneShare{assignment, host, i}, starter_.table_of(i));
  }
}

// Killed together they die together, rather than each while the one before is waited for.
ReceiverPool::~ReceiverPool() { dismiss(); }

Instant ReceiverPool::start_some() {
  const Instant now = BootClock::now();
  hear_starter(now);
  if (starter_.is_busy()) return Instant::max();
  if (now < next_start_) return next_start_;
  Instant next = Instant::max();
  std::vector<std::uint32_t> wanted;
  for (std::uint32_t i = 0; i < receivers_.size(); ++i) {
    if (receivers_[i].next_start() > now) {
      next = std::min(next, receivers_[i].next_start());
      continue;
    }
    receivers_[i].prepare_start();
    wanted.push_back(i);
  }
  if (wanted.empty()) return next;
  try {
    starter_.start(wanted);
    ++starts_;
  } catch (const MachineFailure& error) {
    note_refusal(wanted.front(), error.what(), now);
  }
  return next;
}

void ReceiverPool::hear_starter(Instant now) {
  for (Starter::News& news : starter_.take_news()) {
    ReceiverProcess& receiver = receivers_[news.receiver];
    if (news.child) {
      receiver.adopt(std::move(news.child));
      refusal_.clear();
    } else if (news.ending) {
      receiver.adopt(nullptr);
      receiver.note_ending(*news.ending, blame_for(*news.ending, memory_watch_), now);
    } else if (!news.refusal.empty()) {
      note_refusal(news.receiver, news.refusal, now);
    }
  }
}

void ReceiverPool::note_refusal(std::uint32_t receiver, const std::string& reason, Instant now) {
  const std::string refusal =
      fmt::format("receiver {} of {}: {}", receiver + 1, receivers_.size(), reason);
  if (std::exchange(refusal_, refusal) != refusal) spdlog::error("{}", refusal);
  next_start_ = now + kRetryAfterRefusal;
}

void ReceiverPool::check_signals(Instant now) {
  hear_starter(now);
  for (ReceiverProcess& receiver : receivers_) receiver.check_signals(now, memory_watch_);
}

void ReceiverPool::check_ready(Instant now) {
  hear_starter(now);
  for (ReceiverProcess& receiver : receivers_) {
    receiver.check_ready(now);
    receiver.note_resumption(now);
  }
  if (starts_ == 1 && most_to_restart_ == 0 && is_ready()) measure_start();
}

void ReceiverPool::measure_start() {
  Duration own{};
  for (const ReceiverProcess& receiver : receivers_) own += receiver.cpu_time();
  most_to_restart_ = host::most_to_restart(starter_.cost(own / std::ssize(receivers_)),
                                           settings_.scenario, this_machine().cores);
}

void ReceiverPool::check_holds(Instant now, std::optional<Duration> time) {
  constexpr int kMostLooks = 64;
  int looks = 0;
  for (std::size_t left = receivers_.size(); left > 0 && looks < kMostLooks; --left) {
    next_to_check_ = (next_to_check_ + 1) % receivers_.size();
    if (receivers_[next_to_check_].check_hold(now, time)) ++looks;
  }
}

void ReceiverPool::restart_resume_clocks(Instant now) {
  for (ReceiverProcess& receiver : receivers_) receiver.restart_resume_clock(now);
}

bool ReceiverPool::is_ready() const {
  return !starter_.is_busy() && std::ranges::all_of(receivers_, &ReceiverProcess::is_ready);
}

bool ReceiverPool::has_started() const {
  return std::ranges::all_of(receivers_, &ReceiverProcess::has_started);
}

std::uint32_t ReceiverPool::reached() const {
  std::uint32_t least = settings_.scenario.segments;
  for (const ReceiverProcess& receiver : receivers_) least = std::min(least, receiver.reached());
  return least;
}

bool ReceiverPool::is_done_with(const Turn& turn) const {
  return std::ranges::all_of(receivers_, [&](const auto& one) { return one.is_done_with(turn); });
}

std::uint32_t ReceiverPool::slowest_resume() const {
  std::uint32_t most = 0;
  for (const ReceiverProcess& one : receivers_) most = std::max(most, one.slowest_resume());
  return most;
}

std::string ReceiverPool::obstacle() const {
  if (!refusal_.empty()) return refusal_;
  for (const ReceiverProcess& receiver : receivers_) {
    if (!receiver.failure().empty()) return receiver.failure();
  }
  return {};
}

Duration ReceiverPool::enter_outcomes(Batch& batch, const Turn& turn) const {
  batch.outcomes.resize(settings_.assignment().seats(host_));
  Duration longest{};
  for (const ReceiverProcess& receiver : receivers_) {
    longest = std::max(longest, receiver.enter_outcomes(batch, turn));
  }
  return longest;
}

Duration ReceiverPool::add_to(Batch& batch, const Turn& turn, Instant now) {
  memory_watch_.struck_lately();
  batch.outcomes.resize(settings_.assignment().seats(host_));
  Duration longest{};
  for (ReceiverProcess& receiver : receivers_) {
    longest = std::max(longest, receiver.add_to(batch, turn, now));
  }
  batch.cpu_time +=
      starter_.cpu_time() - std::exchange(starters_cpu_reported_, starter_.cpu_time());
  return longest;
}

void ReceiverPool::doubt_misses_if_paused(Batch& batch, Instant from, Instant to,
                                          bool host_paused) const {
  for (const ReceiverProcess& receiver : receivers_) {
    receiver.doubt_misses_if_paused(batch, from, to, host_paused);
  }
}

bool ReceiverPool::dismiss() {
  starter_.kill();
  for (Starter::News& news : starter_.take_news()) {
    if (news.child) receivers_[news.receiver].adopt(std::move(news.child));
  }
  for (const ReceiverProcess& receiver : receivers_) receiver.kill();
  return !starter_.is_busy() && std::ranges::all_of(receivers_, &ReceiverProcess::has_ended);
}

}  // namespace layercast::inline host
