#include "cluster/control/sizing/room.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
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

// A lone thread has a whole physical core, and would look up to twice as fast.
PhoneCost time_on_all_cores(const Scenario& scenario, const EncodedSegment& segment,
                            const PhoneWeights& weights, const PhoneCost& pilot, double cores) {
  TrialSize size;
  size.phones = std::clamp<std::int64_t>(kTrialLength / std::max(pilot.cpu, Duration(1)),
                                         kPilotPhones, kMostPhones);
  size.threads = std::ceil(cores);
  std::array<PhoneCost, kTrials> trials;
  for (PhoneCost& trial : trials) trial = time_segment(scenario, segment, weights, size);
  std::ranges::sort(trials, {}, &PhoneCost::cores);
  return trials[kTrials / 2];
}

}  // namespace

MachineSpeed measure_speed(const Scenario& scenario, DearestPlans plans, const EvenShare& share,
                           std::optional<double> known_cores) {
  const double cores = this_machine().cores;
  std::optional<double> got = known_cores;
  if (!got && share.may_share_cores) got = cores_got(cores);  // At once, as the others do.

  const std::uint32_t receivers = std::max(share.receivers, 1U);
  const EncodedSegment segment = with_made_up_video(std::move(plans.for_the_crowd));
  const PhoneWeights weights(scenario, segment);
  time_segment(scenario, segment, weights, {kPilotPhones});  // It warms the caches.
  Costs costs{.phone = time_segment(scenario, segment, weights, {kPilotPhones})};
  if (share.phones * costs.phone.cores >= kTriflingShare * std::min<double>(cores, receivers)) {
    if (!got) got = cores_got(cores);
    costs.phone = time_on_all_cores(scenario, segment, weights, costs.phone, cores);
  }
  costs.receiver = time_receivers(scenario, segment, weights, receivers, costs.phone.cpu);
  costs.settings = time_settings(scenario);

  std::optional<EncodedSegment> other;
  if (plans.for_a_phone.segment != segment.air().segment)
    other = with_made_up_video(std::move(plans.for_a_phone));
  const EncodedSegment& for_a_phone = other ? *other : segment;
  costs.dearest_phone = time_dearest_phone(scenario, for_a_phone, Scratch::kAmple);
  costs.dearest_lone_phone = time_dearest_phone(scenario, for_a_phone, Scratch::kLean);
  return MachineSpeed{got.value_or(cores), costs,
                      fmt::format("{} {}", processor_model(), kernel_name())};
}

}  // namespace layercast::inline control
