#include "core/planner/untuned_scenario.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <string>

#include "core/base/portable_math.h"
#include "core/base/random.h"

namespace layercast {
namespace {

// Uniform in the logarithm.
double between(Random& random, double low, double high) {
  return low * portable_exp(random.uniform() * portable_log(high / low));
}

// Groups with low targets sit in worse seats, as they would in a venue.
LossModel some_channel(Random& random, double segment_ms, double worst_loss) {
  const LossRange loss{random.below(3) == 0 ? worst_loss : worst_loss * random.uniform(),
                       worst_loss};
  switch (random.below(8)) {
    case 0:
      return {IndependentLoss{loss}};
    case 1:
      return {SlotBursts{loss, between(random, 2, 30)}};
    case 2:
      return {GilbertElliott{.p = between(random, 0.002, 0.03),
                             .r = between(random, 0.05, 0.5),
                             .loss_good = 0.05 * random.uniform(),
                             .loss_bad = between(random, 0.5, 1)}};
    default:
      return {TimedBursts{loss, segment_ms * between(random, 0.002, 0.16)}};
  }
}

// Outages at random, or at a period that slots can fall in step with.
std::shared_ptr<const LossTrace> some_trace(Random& random, double loss) {
  std::vector<std::uint8_t> lost(static_cast<std::size_t>(between(random, 500, 40'000)));
  const std::uint32_t outage = 1 + random.below(6);
  const auto period = static_cast<std::size_t>(outage / loss) + 1;
  const bool is_periodic = random.below(2) == 0;
  for (std::size_t start = 0; start + outage < lost.size();) {
    std::fill_n(&lost[start], is_periodic ? outage : 1 + random.below(outage), 1);
    start += is_periodic ? period : 1 + random.below(period + 1);
  }
  return std::make_shared<const LossTrace>(std::move(lost));
}

LossModel any_channel(Random& random, double segment_ms, double worst_loss) {
  LossModel model = some_channel(random, segment_ms, worst_loss);
  switch (random.below(8)) {
    case 0:
      model.process = SlotBursts{{worst_loss / 2, worst_loss}, between(random, 1, 1.3)};
      break;
    case 1:
      model.process = GilbertElliott{.p = between(random, 0.005, 0.05),
                                     .r = between(random, 0.1, 0.9),
                                     .loss_good = 0.02,
                                     .step_ms = segment_ms * between(random, 0.002, 0.03)};
      break;
    case 2:
    case 3: {
      TraceReplay replay{.interval_ms = std::ceil(segment_ms * between(random, 0.002, 0.02))};
      for (std::uint32_t spot = random.below(3); spot < 3; ++spot)
        replay.spots.push_back(some_trace(random, worst_loss * (spot + 1) / 3));
      std::ranges::sort(replay.spots, {}, &LossTrace::mean_loss);
      model.process = replay;
      break;
    }
    default:
      break;
  }
  if (random.below(5) == 0)
    model.group_fades = {between(random, 0.01, 0.08), segment_ms * between(random, 0.01, 0.1)};
  if (random.below(8) == 0) model.corrupt = between(random, 1e-6, 3e-5);
  return model;
}

// One group, which is promised one or two layers.
Scenario small_scenario(Random& random, std::uint32_t most_packets) {
  Scenario scenario{.name = "small", .segment_ms = 200, .packet_bytes = 16};
  scenario.seed = random.below(1000);
  scenario.deadline_ms = scenario.segment_ms;
  LayerSizes& sizes = scenario.video.sizes.emplace_back(1 + random.below(2));
  for (std::uint32_t& bytes : sizes)
    bytes = scenario.packet_bytes * (1 + random.below(most_packets));
  scenario.groups = {{.name = "all", .phones = 2000, .target_layer = scenario.video.layers()}};
  return scenario;
}

}  // namespace

Scenario untuned_scenario(std::uint64_t seed, std::uint32_t most_packets) {
  Random random(Stream::kLayerSizes, {seed, most_packets});
  Scenario scenario{.name = "untuned " + std::to_string(seed),
                    .segments = 10'000,
                    .segment_ms = static_cast<std::uint32_t>(between(random, 50, 4000)),
                    .packet_bytes = 100,
                    .coding{.scheme = Scheme::kSystematic}};
  const std::uint32_t layers = 1 + random.below(8);
  const double fewest_packets = between(random, 1, most_packets);
  LayerSizes& sizes = scenario.video.sizes.emplace_back();
  for (std::uint32_t layer = 0; layer < layers; ++layer) {
    sizes.push_back(scenario.packet_bytes *
                    std::lround(between(random, fewest_packets, most_packets)));
  }

  const auto groups = static_cast<std::uint32_t>(between(random, 1, 17));
  std::uint32_t phones = 0;
  for (std::uint32_t index = 0; index < groups; ++index) {
    const std::uint32_t target = index == 0 ? layers : random.below(layers + 1);
    const double loss =
        between(random, 0.02, 0.2) + 0.3 * random.uniform() * (layers - target) / layers;
    scenario.groups.push_back({.name = "group-" + std::to_string(index),
                               .first_phone = phones,
                               .phones = static_cast<std::uint32_t>(between(random, 5, 20'000)),
                               .target_layer = target,
                               .loss = some_channel(random, scenario.segment_ms, loss)});
    phones = scenario.phones();
  }
  return scenario;
}

Scenario motley_scenario(std::uint64_t seed) {
  Random random(Stream::kLayerSizes, {seed});
  Scenario scenario = untuned_scenario(seed, 1 + random.below(40));
  scenario.seed = seed;
  scenario.segments = 1 + random.below(300);
  scenario.deadline_ms = static_cast<std::uint32_t>(scenario.segment_ms * between(random, 0.2, 4));
  scenario.promise = std::array{0.9, 0.95, 0.98}[random.below(3)];
  scenario.plan_for = default_plan_for(scenario.promise);
  if (random.below(5) == 0)
    scenario.air = {scenario.segment_ms / between(random, 2, 12), scenario.segment_ms / 13.0};
  scenario.shed_peaks = true;
  if (random.below(4) == 0) scenario.video.streams[0].variation = 0.4 * random.uniform();
  scenario.coding.scheme = std::array{Scheme::kAuto, Scheme::kAuto, Scheme::kSystematic,
                                      Scheme::kPlain}[random.below(4)];
  if (random.below(8) == 0) scenario.coding.field = Field::kBinary;
  scenario.groups.resize(std::min<std::size_t>(scenario.groups.size(), 4));
  const bool has_cell_fades = random.below(8) == 0;
  for (Group& group : scenario.groups) {
    group.loss =
        any_channel(random, scenario.segment_ms, std::min(loss_range(group.loss).worst, 0.45));
    if (has_cell_fades) group.loss.cell_fades = {0.02, 0.05 * scenario.segment_ms};
    if (random.below(6) == 0) group.coverage = 0.6;
  }
  if (random.below(4) == 0) add_modes(scenario, seed, 2 + random.below(2));
  return scenario;
}

Scenario peaky_scenario(std::uint64_t seed) {
  Random random(Stream::kLayerSizes, {seed, 0, 0, 0});
  Scenario scenario = motley_scenario(random.next() % 100'000);
  scenario.segments = 100 + random.below(200);
  scenario.video.streams[0].variation = 0;
  if (random.below(5) == 0) scenario.protect = Protect::kGroup;
  add_peaks(scenario, seed);
  return scenario;
}

Scenario as_renditions(Scenario scenario) {
  scenario.video.streams[0].renditions = true;
  for (LayerSizes& sizes : scenario.video.sizes) {
    sizes.front() = std::max(sizes.front(), 2U);
    std::partial_sum(sizes.begin(), sizes.end(), sizes.begin());
  }
  return scenario;
}

Scenario with_second_camera(Scenario scenario, bool as_renditions) {
  const Video second = (as_renditions ? layercast::as_renditions(scenario) : scenario).video;
  scenario.video.streams.emplace_back(second.streams.front()).first = second.layers();
  for (std::size_t row = second.sizes.size(); LayerSizes & sizes : scenario.video.sizes) {
    for (const std::uint32_t bytes : second.sizes[--row]) sizes.push_back(bytes - bytes / 3);
  }
  for (Group twin : std::vector(scenario.groups)) {
    twin.name += "/second";
    twin.stream = 1;
    twin.first_phone = scenario.phones();
    scenario.groups.push_back(twin);
  }
  Coding& coding = scenario.coding;
  std::ranges::copy(std::vector(coding.density), std::back_inserter(coding.density));
  std::ranges::copy(std::vector(coding.modes), std::back_inserter(coding.modes));
  return scenario;
}

Scenario in_step_scenario(std::uint64_t seed) {
  Random random(Stream::kLayerSizes, {seed, 0});
  Scenario scenario = small_scenario(random, 25);
  scenario.segments = 2000;
  scenario.spread_ms = std::array{0U, 0U, 150U}[random.below(3)];
  LossModel& loss = scenario.groups.front().loss;
  if (seed % 2 == 0) {
    loss.process =
        GilbertElliott{.p = between(random, 0.05, 0.95),
                       .r = std::array{1.0, 1.0, 0.95}[random.below(3)],
                       .step_ms = std::array{10, 25, 40, 50, 100}[random.below(5)] * 1.0};
    return scenario;
  }
  // The trace may end in the middle of a period, and may have a few stray losses.
  std::vector<std::uint8_t> lost(std::array{6000, 6001}[random.below(2)]);
  const std::size_t period = std::array{25, 50, 100, 200}[random.below(4)];
  for (std::size_t packet = 0; packet < lost.size(); ++packet)
    lost[packet] = packet < period ? random.below(4) == 0 : lost[packet - period];
  for (std::uint32_t strays = 5 * random.below(2); strays > 0; --strays)
    lost[random.below(lost.size())] = 1;
  loss.process = TraceReplay{{std::make_shared<const LossTrace>(std::move(lost))},
                             std::array{2.0, 4.0, 3.2}[random.below(3)]};
  if (random.below(3) == 0) loss.group_fades = {0.01, 3};
  return scenario;
}

Scenario near_step_scenario(std::uint64_t seed) {
  constexpr std::size_t kFramePackets = 40;
  Random random(Stream::kLayerSizes, {seed, 1});
  Scenario scenario = small_scenario(random, 25);
  scenario.segments = 400;
  scenario.shed_peaks = seed % 2 == 0;
  const std::size_t frames = std::array{8, 10}[random.below(2)];
  const LayerSizes usual = scenario.video.sizes.front();
  scenario.video.sizes.resize(frames, usual);
  for (std::uint32_t& bytes : scenario.video.sizes.front()) bytes *= 2;
  std::vector<std::uint8_t> lost(scenario.segments * kFramePackets);
  const std::size_t outage = 4 + random.below(12);
  for (std::size_t packet = 0; packet < lost.size(); ++packet)
    lost[packet] = packet % (frames * kFramePackets) < outage;
  for (std::uint32_t strays = 1 + random.below(5); strays > 0; --strays)
    lost[random.below(lost.size())] ^= 1;
  // A promise so modest that the mean phone would keep it with few packets to spare.
  scenario.promise = 0.95;
  scenario.plan_for = 0.97;
  LossModel& loss = scenario.groups.front().loss;
  loss.process = TraceReplay{{std::make_shared<const LossTrace>(std::move(lost))},
                             1.0 * scenario.segment_ms / kFramePackets};
  if (seed % 3 == 2) loss.group_fades = {0.01, 3};
  return scenario;
}

Scenario few_bad_phases_scenario(std::uint64_t seed) {
  Random random(Stream::kLayerSizes, {seed, 2});
  Scenario scenario = small_scenario(random, 1);
  scenario.segment_ms = scenario.deadline_ms = 1000;
  scenario.air = {80, 20};
  scenario.segments = 30;
  scenario.video.sizes = {{16 * (19 + random.below(3)), 16 * (39 + random.below(3))}};
  scenario.groups.front().target_layer = 2;
  scenario.groups.front().loss.process =
      GilbertElliott{.p = between(random, 0.94, 0.96), .r = 1, .step_ms = 100};
  if (seed % 2 == 0) {
    scenario.protect = Protect::kGroup;
    scenario.shed_peaks = true;
    scenario.video.streams[0].variation = 0.02;
  }
  return scenario;
}

Scenario xor_scenario(std::uint64_t seed) {
  Random random(Stream::kLayerSizes, {seed, 3});
  Scenario scenario = small_scenario(random, 1);
  scenario.segment_ms = scenario.deadline_ms = 1000;
  scenario.packet_bytes = 256;
  scenario.video.sizes = {{256 * (30 + random.below(30)), 256 * (60 + random.below(60))}};
  const double loss = between(random, 0.2, 0.6);
  scenario.groups.front().target_layer = 2;
  scenario.groups.front().loss.process = TimedBursts{{loss, loss}, between(random, 3, 30)};
  return scenario;
}

Scenario risky_scenario(std::uint64_t seed) {
  Random random(Stream::kLayerSizes, {seed, 0, 0});
  Scenario scenario = small_scenario(random, 3);
  scenario.segments = 10 + random.below(30);
  scenario.promise = 0.95;
  scenario.plan_for = 0.97;
  scenario.best_effort = true;
  Group& group = scenario.groups.front();
  group.phones = 1 + random.below(12);
  // The bad state lasts some segments, and fails only a part of them.
  const double r = between(random, 0.01, 0.1);
  group.loss.process = GilbertElliott{.p = r * between(random, 0.01, 0.04),
                                      .r = r,
                                      .loss_good = 0.02,
                                      .loss_bad = between(random, 0.4, 0.8),
                                      .step_ms = random.below(3) == 0 ? 50.0 : 0};
  if (random.below(4) == 0) group.loss.group_fades = {0.01, between(random, 50, 1000)};
  scenario.budget =
      2 * scenario.video.sizes[0][0] / scenario.packet_bytes * scenario.video.layers();
  return scenario;
}

void add_peaks(Scenario& scenario, std::uint64_t seed) {
  Random random(Stream::kLayerSizes, {seed, 0, 0, 0, 0});
  const LayerSizes usual = scenario.video.sizes.front();
  scenario.video.sizes.clear();
  scenario.shed_peaks = true;
  double scene = 1;
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    if (random.below(12) == 0) scene = between(random, 0.6, 1.3);
    const double peak = random.below(60) == 0 ? between(random, 2, 4) : 1;
    for (std::uint32_t& bytes : scenario.video.sizes.emplace_back(usual)) {
      const double factor = scene * peak * (segment % 2 == 0 ? 1.2 : 0.8);
      bytes = std::lround(bytes * factor * between(random, 0.85, 1.15));
    }
  }
}

void add_modes(Scenario& scenario, std::uint64_t seed, std::size_t modes) {
  Random random(Stream::kLayerSizes, {seed, modes});
  for (std::size_t mode = 1; mode <= modes; ++mode) {
    scenario.modes.push_back(
        {"mode-" + std::to_string(mode),
         static_cast<std::uint32_t>(scenario.packet_bytes * (mode + 1) / (modes + 1))});
  }
  for (Group& group : scenario.groups) {
    const double fastest = between(random, 0.1, 0.9);
    for (std::size_t mode = 0; mode < modes; ++mode) {
      const double along = static_cast<double>(mode) / static_cast<double>(modes - 1);
      group.loss.modes.push_back({{fastest * along * along / 2, fastest * along * along}});
    }
  }
}

}  // namespace layercast
