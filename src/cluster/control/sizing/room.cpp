#include "cluster/control/sizing/room.h"

#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <vector>

#include "core/coding/encoder.h"
#include "core/field/kernel.h"
#include "os/machine.h"
#include "os/processor.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kPilotPhones = 64;
constexpr std::uint32_t kMostPhones = 4000;  // On each core.
// One trial varies by a fifteenth, and the luckiest of many machines would be dealt its slack.
constexpr int kTrials = 3;
constexpr Duration kTrialLength = 100ms;
constexpr Duration kSpin = 500ms;
// Of the cores. Even a machine that gets a tenth of its own carries that.
constexpr double kTriflingShare = 0.02;

EncodedSegment with_made_up_video(Plan plan) {
  std::vector<Bytes> layers;
  layers.reserve(plan.contents.size());
  for (const LayerContent& content : plan.contents) layers.emplace_back(content.bytes);
  plan.contents = contents_of(plan, layers);
  return {plan, layers};
}

// CPU time says how dear a phone is, but not how much of each core other work leaves.
double cores_got(double cores) {
  const Instant start = BootClock::now();
  const Duration before = process_cpu_time();
  std::vector<std::future<void>> threads(std::ceil(cores));
  for (std::future<void>& thread : threads) {
    thread = std::async(std::launch::async, [start] {
      while (BootClock::now() < start + kSpin) continue;
    });
  }
  threads.clear();
  return std::min(cores, to_seconds(process_cpu_time() - before) / to_seconds(kSpin));
}

}  // namespace

MachineSpeed measure_speed(const Scenario& scenario, Plan plan, std::uint32_t phones,
                           std::uint32_t receivers, std::optional<double> known_cores) {
  const auto measure = [&] {
    if (const sched_param none{}; known_cores) sched_setscheduler(0, SCHED_IDLE, &none);
    const double cores = this_machine().cores;
    const EncodedSegment segment = with_made_up_video(std::move(plan));
    TrialSize size{kPilotPhones};
    time_segment(scenario, segment, size);  // It warms the caches.
    const Scratch scratch =
        leaves_a_phone_alone(phones, receivers) ? Scratch::kLean : Scratch::kAmple;
    MachineSpeed speed{known_cores.value_or(cores), time_segment(scenario, segment, size),
                       time_dearest_phone(scenario, segment, scratch),
                       fmt::format("{} {}", processor_model(), kernel_name())};
    if (phones * speed.phone.cores < kTriflingShare * std::min<double>(cores, receivers)) {
      return speed;
    }

    if (!known_cores) speed.cores = cores_got(cores);
    size.phones = std::clamp<std::int64_t>(kTrialLength / std::max(speed.phone.cpu, Duration(1)),
                                           kPilotPhones, kMostPhones);
    // A lone thread has a whole physical core, and would look up to twice as fast.
    size.threads = std::ceil(cores);
    speed.phone = {};
    for (int trial = 0; trial < kTrials; ++trial) {
      speed.phone = std::ranges::max(speed.phone, time_segment(scenario, segment, size), {},
                                     &PhoneCost::cores);
    }
    return speed;
  };
  // A thread that has given up its priority cannot take it back.
  return std::async(std::launch::async, measure).get();
}

}  // namespace layercast::inline control
