#include "cluster/control/deal/host_trial.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "cluster/control/control.pb.h"
#include "cluster/sizing/sizing.h"
#include "core/base/bytes.h"
#include "core/scenario/run_settings.h"
#include "results/format/compression.h"

namespace layercast::inline control {
namespace {

// One trial varies by a fifteenth, and the luckiest of many hosts would be dealt its whole slack.
constexpr int kTrials = 3;

PhoneCost time_phones(const wire::TrialOrder& order, const Machine& machine) {
  const RunSettings settings = parse_run_settings(decompress(order.settings(), "the trial"));
  const Plan plan = parse_plan(decompress(order.plan(), "the trial"));
  const std::uint32_t receivers =
      order.receivers() > 0 ? order.receivers() : most_receivers(machine.cores);
  PhoneCost dearest;
  for (int trial = 0; trial < kTrials; ++trial) {
    // However light the even share: a host that seems quick is dealt more, until it is busy.
    const PhoneCost cost = measure_busy_phone_cost(machine.cores, settings.scenario, plan,
                                                   settings.assignment().seats(0) / receivers);
    if (cost.cores > dearest.cores) dearest = cost;
  }
  return dearest;
}

}  // namespace

std::string trial_order(std::uint64_t trial, const Planner& planner, std::uint32_t hosts,
                        std::optional<std::uint32_t> receivers_per_host) {
  wire::TrialOrder order;
  order.set_trial(trial);
  order.set_settings(
      compress(serialize(RunSettings{.scenario = planner.scenario(), .hosts = hosts})));
  order.set_plan(compress(serialize(dearest_plan(planner))));
  order.set_receivers(receivers_per_host.value_or(0));
  return order.SerializeAsString();
}

void HostTrial::take(std::string_view order, bool on_air) {
  wire::TrialOrder parsed;
  if (!parsed.ParseFromArray(order.data(), order.size())) return;
  if (std::exchange(ordered_, parsed.trial()) == parsed.trial()) return;
  const auto speed = std::make_shared<HostSpeed>(HostSpeed{.trial = parsed.trial()});
  const auto measure = [this, parsed, on_air, speed] {
    spdlog::info("timing the run's work");
    try {
      Machine machine = this_machine();
      if (!on_air) cores_ = measure_cores(machine);
      speed->cores = machine.cores = cores_.value_or(machine.cores);
      speed->phone = time_phones(parsed, machine);
      spdlog::info("the trial got {:.2f} cores, and a phone needs {:.1f} millionths of one",
                   speed->cores, speed->phone.cores * 1e6);
    } catch (const std::exception& error) {  // Such as a limit on threads.
      speed->failure = std::string("cannot time the run's work: ") + error.what();
    }
  };
  worker_.submit(measure, [this, speed] { speed_ = *speed; });
}

}  // namespace layercast::inline control
