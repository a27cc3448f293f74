#include "cluster/host/receivers/starter.h"

#include <csignal>
#include <system_error>

#include "cluster/host/receivers/child_state.h"
#include "cluster/receiver/invocation.h"
#include "cluster/receiver/result_table.h"
#include "cluster/receiver/wave_lane.h"
#include "core/base/error.h"
#include "os/programs.h"

namespace layercast::inline host {
namespace {

// A receiver holds these in its own memory, so they leave out the bulk that it never reads.
std::string settings_for_receivers(RunSettings settings) {
  settings.planner_hint.clear();
  settings.scenario.faults.clear();
  settings.scenario.video.sizes.resize(1);
  return serialize(settings);
}

}  // namespace

Starter::Starter(const RunSettings& settings, std::uint32_t host, Path log, std::uint32_t waves,
                 const SeatingShape& seating)
    : Starter(settings, host, std::move(log), waves, seating, settings_for_receivers(settings)) {}

Starter::Starter(const RunSettings& settings, std::uint32_t host, Path log, std::uint32_t waves,
                 const SeatingShape& seating, const std::string& receivers_settings)
    : host_(host),
      first_guest_receiver_(settings.receivers_per_host),
      waves_(waves),
      program_(find_program(kReceiverProgram)),
      log_(std::move(log)),
      shape_(RingShape::of(settings.scenario, receivers_settings, seating)),
      ring_memory_(make_shared_memory("layercast-ring", shape_.bytes())),
      ring_mapping_(ring_memory_, Mapping::Access::kReadWrite),
      ring_(ring_mapping_.bytes(), shape_, receivers_settings),
      table_bytes_(ResultTable::bytes_for(settings)),
      table_memory_(
          make_shared_memory("layercast-tables", table_bytes_ * settings.receivers_per_host)),
      table_mapping_(table_memory_, Mapping::Access::kReadWrite),
      roster_memory_(make_shared_memory(
          "layercast-roster", Roster::bytes_for(first_guest_receiver_ + seating.guest_receivers))),
      roster_mapping_(roster_memory_, Mapping::Access::kReadWrite),
      lanes_(make_lanes(settings.receivers_per_host)),
      guest_table_bytes_(ResultTable::bytes_for(settings.scenario, seating.columns())) {
  forbid_new_writers(ring_memory_);
  if (seating.guest_receivers == 0) return;
  guest_table_memory_ =
      make_shared_memory("layercast-guest-tables", guest_table_bytes_ * seating.guest_receivers);
  guest_table_mapping_.emplace(guest_table_memory_, Mapping::Access::kReadWrite);
}

Starter::~Starter() {
  if (!process_) return;
  kill();
  process_->wait();
  take_news();
}

ByteSpan Starter::table_of(std::uint32_t receiver) const {
  if (receiver >= first_guest_receiver_) {
    return guest_table_mapping_->bytes().subspan(
        (receiver - first_guest_receiver_) * guest_table_bytes_, guest_table_bytes_);
  }
  return table_mapping_.bytes().subspan(receiver * table_bytes_, table_bytes_);
}

void Starter::start(std::span<const std::uint32_t> receivers, bool is_a_trial) {
  ensure(!is_busy() && !receivers.empty() && receivers.size() <= roster_.entries.size());
  roster_.head = {.wanted = static_cast<std::uint32_t>(receivers.size())};
  for (std::size_t i = 0; i < receivers.size(); ++i) {
    roster_.entries[i].receiver = receivers[i];
    roster_.entries[i].pid = 0;
  }
  told_ = 0;
  const Invocation invocation{.host = host_,
                              .ring = ring_memory_.get(),
                              .tables = table_memory_.get(),
                              .roster = roster_memory_.get(),
                              .lanes = lanes_.get(),
                              .waves = waves_,
                              .guest_tables = guest_table_memory_.get(),
                              .is_a_trial = is_a_trial};
  Launch launch{
      .program = program_,
      .arguments = invocation.arguments(),
      .log = log_,
      .shared = {invocation.ring, invocation.tables, invocation.roster, invocation.lanes}};
  if (guest_table_memory_) launch.shared.push_back(invocation.guest_tables);
  process_.emplace(launch);
}

std::vector<Starter::News> Starter::take_news() {
  if (!process_) return {};
  // While it stood still, no receiver could resume.
  if (!process_->poll() && stop_news(process_->pid()).value_or(false)) kill();
  const std::optional<Ending> ending = process_->poll();
  std::vector<News> all;
  bool refused = false;
  for (const Roster::Entry& entry : roster_.wanted().subspan(told_)) {
    const pid_t pid = entry.pid;
    if (pid <= 0 && !ending) break;
    ++told_;
    News& news = all.emplace_back(News{.receiver = entry.receiver});
    if (pid > 0) {
      news.child = std::make_unique<Child>(pid);
    } else if (pid < 0) {
      refused = true;
      news.refusal =
          "cannot start " + program_.string() + ": " + std::generic_category().message(-pid);
    } else if (!refused) {
      news.ending = Ending{.exit_status = ending->exit_status, .signal = ending->signal};
    }
  }
  if (ending) {
    cpu_time_ += last_cpu_time_ = ending->cpu_time;
    process_.reset();
  }
  return all;
}

void Starter::kill() const {
  if (process_) process_->signal(SIGKILL);
}

StartCost Starter::cost(Duration of_a_receiver) const {
  return {.set_up = roster_.head.set_up,
          .fork = (last_cpu_time_ - roster_.head.set_up) / std::max(1U, roster_.head.wanted),
          .own = of_a_receiver};
}

}  // namespace layercast::inline host
