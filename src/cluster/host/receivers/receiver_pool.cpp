#include "cluster/host/receivers/receiver_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/receiver/invocation.h"
#include "core/base/error.h"
#include "os/programs.h"

namespace layercast::inline host {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestStarting = 5ms;
constexpr Duration kRetryAfterRefusal = 100ms;

// A receiver parses these into its own memory, so they leave out the bulk that it never reads.
std::string settings_for_receivers(RunSettings settings) {
  settings.planner_hint.clear();
  settings.scenario.faults.clear();
  settings.scenario.video.sizes.resize(1);
  return serialize(settings);
}

}  // namespace

ReceiverPool::ReceiverPool(const RunSettings& settings, std::uint32_t host, Path memory_counts)
    : ReceiverPool(settings, host, settings_for_receivers(settings), std::move(memory_counts)) {}

ReceiverPool::ReceiverPool(const RunSettings& settings, std::uint32_t host,
                           const std::string& receivers_settings, Path memory_counts)
    : settings_(settings),
      host_(host),
      program_(find_program(kReceiverProgram)),
      shape_(RingShape::of(settings.scenario, receivers_settings)),
      ring_memory_(make_shared_memory("layercast-ring", shape_.bytes())),
      ring_mapping_(ring_memory_, Mapping::Access::kReadWrite),
      ring_(ring_mapping_.bytes(), shape_, receivers_settings),
      table_memory_(make_shared_memory(
          "layercast-tables", ResultTable::bytes_for(settings) * settings.receivers_per_host)),
      table_mapping_(table_memory_, Mapping::Access::kReadWrite),
      memory_watch_(std::move(memory_counts)) {
  forbid_new_writers(ring_memory_);
  const PhoneAssignment assignment = settings.assignment();
  const std::size_t size = ResultTable::bytes_for(settings);
  for (std::uint32_t i = 0; i < std::min(assignment.receivers_per_host, assignment.seats(host));
       ++i) {
    receivers_.emplace_back(settings, PhoneShare{assignment, host, i},
                            table_mapping_.bytes().subspan(i * size, size));
  }
}

// Killed together they die together, rather than each while the one before is waited for.
ReceiverPool::~ReceiverPool() { dismiss(); }

bool ReceiverPool::start_some() {
  const Instant began = BootClock::now();
  if (began < next_start_) return false;
  for (std::uint32_t i = 0; i < receivers_.size(); ++i) {
    if (!receivers_[i].wants_start(began)) continue;
    if (BootClock::now() - began > kLongestStarting) return true;
    const Invocation invocation{host_, i, ring_memory_.get(), table_memory_.get()};
    try {
      receivers_[i].start({.program = program_,
                           .arguments = invocation.arguments(),
                           .shared = {invocation.ring, invocation.tables}});
      refusal_.clear();
    } catch (const MachineFailure& error) {
      const std::string refusal =
          fmt::format("receiver {} of {}: {}", i + 1, receivers_.size(), error.what());
      if (std::exchange(refusal_, refusal) != refusal) spdlog::error("{}", refusal);
      next_start_ = began + kRetryAfterRefusal;
      break;
    }
  }
  return false;
}

void ReceiverPool::check_signals(Instant now) {
  for (ReceiverProcess& receiver : receivers_) receiver.check_signals(now, memory_watch_);
}

void ReceiverPool::check_ready(Instant now) {
  for (ReceiverProcess& receiver : receivers_) receiver.check_ready(now);
}

void ReceiverPool::restart_resume_clocks(Instant now) {
  for (ReceiverProcess& receiver : receivers_) receiver.restart_resume_clock(now);
}

bool ReceiverPool::is_ready() const {
  return std::ranges::all_of(receivers_, &ReceiverProcess::is_ready);
}

bool ReceiverPool::has_started() const {
  return std::ranges::all_of(receivers_, &ReceiverProcess::has_started);
}

std::uint32_t ReceiverPool::reached() const {
  std::uint32_t least = settings_.scenario.segments;
  for (const ReceiverProcess& receiver : receivers_) least = std::min(least, receiver.reached());
  return least;
}

std::string ReceiverPool::obstacle() const {
  if (!refusal_.empty()) return refusal_;
  for (const ReceiverProcess& receiver : receivers_) {
    if (!receiver.failure().empty()) return receiver.failure();
  }
  return {};
}

void ReceiverPool::add_to(Batch& batch, const Turn& turn, Instant now) {
  memory_watch_.struck_lately();
  batch.outcomes.resize(settings_.assignment().seats(host_));
  for (ReceiverProcess& receiver : receivers_) receiver.add_to(batch, turn, now);
}

void ReceiverPool::doubt_misses_if_paused(Batch& batch, Instant from, Instant to,
                                          bool host_paused) const {
  for (const ReceiverProcess& receiver : receivers_) {
    receiver.doubt_misses_if_paused(batch, from, to, host_paused);
  }
}

bool ReceiverPool::dismiss() {
  for (const ReceiverProcess& receiver : receivers_) receiver.kill();
  return std::ranges::all_of(receivers_, &ReceiverProcess::has_ended);
}

}  // namespace layercast::inline host
