// The verdict's interval against many seeds of the real channel. LAYERCAST_SEEDS sets how many.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <bit>
#include <cstdlib>

#include "core/phone/crowd_channel.h"
#include "results/tally/tally.h"

namespace layercast {
namespace {

struct Case {
  const char* name;
  LossModel loss;
  std::uint32_t phones;
  std::uint32_t segments;
  // Against an interval of 1.96 times the seeds' true deviation on each side.
  double widest = 1.3;
  std::uint32_t spread_ms = 0;
  std::vector<ChannelEvent> events;
};

std::ostream& operator<<(std::ostream& out, const Case& one) { return out << one.name; }

// A phone reaches the one layer if it hears 40 of the 64 slots.
GroupTally play(const Case& one, std::uint64_t seed) {
  const RunSettings settings{.scenario = {.seed = seed,
                                          .segments = one.segments,
                                          .budget = 64,
                                          .spread_ms = one.spread_ms,
                                          .video = {.sizes = {{40'000}}},
                                          .groups = {{"all", 0, one.phones, 1, 1, one.loss}},
                                          .events = one.events}};
  Plan plan{
      .allocation = {{{.source_packets = 40, .packets = 64}}, std::vector<std::uint8_t>(64, 1)}};
  CrowdChannel channel(settings.scenario);
  const Bands bands(settings);
  Tally tally(settings, bands, {});
  SegmentOutcomes outcomes{.hosts = {{.seats = std::vector<Outcome>(one.phones)}}};
  Reception reception;
  for (; outcomes.segment < one.segments; ++outcomes.segment) {
    channel.tune(outcomes.segment);
    for (std::uint32_t phone = 0; phone < one.phones; ++phone) {
      channel.draw(phone, reception);
      outcomes.hosts[0].seats[phone] = std::popcount(reception.heard[0]) >= 40
                                           ? Outcome{1, Cause::kNone}
                                           : Outcome{0, Cause::kLoss};
    }
    tally.add(outcomes, {});
    plan.segment = outcomes.segment;
    tally.add_plan(plan);
  }
  return tally.totals().groups[0];
}

class IntervalOverSeeds : public testing::TestWithParam<Case> {};

TEST_P(IntervalOverSeeds, HoldsTheTruthOftenEnoughAndIsNotMuchTooWide) {
  const char* asked = std::getenv("LAYERCAST_SEEDS");
  std::vector<GroupTally> runs(asked != nullptr ? std::stoul(asked) : 200);
  const auto mean_of = [&](const auto& figure) {
    double sum = 0;
    for (const GroupTally& run : runs) sum += figure(*run.judged.share(), *run.interval);
    return sum / static_cast<double>(runs.size());
  };
  for (std::size_t seed = 0; seed < runs.size(); ++seed) runs[seed] = play(GetParam(), seed);

  const double truth = mean_of([](double share, ShareInterval) { return share; });
  const double deviation =
      std::sqrt(mean_of([&](double share, ShareInterval) { return std::pow(share - truth, 2); }));
  const double too_high = mean_of([&](double, ShareInterval told) { return told.low > truth; });
  const double too_low = mean_of([&](double, ShareInterval told) { return told.high < truth; });
  const double width = mean_of([](double, ShareInterval told) { return told.high - told.low; }) /
                       (2 * 1.96 * deviation);
  fmt::print("{}: share {:.4f}; interval above it {:.3f}, below it {:.3f}; width {:.2f}\n",
             GetParam().name, truth, too_high, too_low, width);
  // Three standard errors of 200 seeds above 2.5%.
  EXPECT_LE(too_high, 0.06);
  EXPECT_LE(too_low, 0.06);
  EXPECT_LE(width, GetParam().widest);
}

LossModel with_shared(LossProcess own, SharedFades fades) {
  return {.process = std::move(own), .group_fades = fades};
}

// 20 minutes with 5% loss, but for one stretch.
LossTrace stretch_of(double loss, std::size_t seconds) {
  constexpr std::size_t kPacketsPerSecond = 50;
  Random random(Stream::kLosses, {1});
  std::vector<std::uint8_t> lost(1200 * kPacketsPerSecond);
  for (std::size_t packet = 0; packet < lost.size(); ++packet) {
    lost[packet] = random.uniform() < (packet < seconds * kPacketsPerSecond ? loss : 0.05);
  }
  return LossTrace(std::move(lost));
}

// So many spots have no bad stretch, and the last has this one.
LossModel trace_with(double loss, std::size_t seconds, std::size_t good_spots = 0) {
  TraceReplay trace{.interval_ms = 20};
  trace.spots.assign(good_spots, std::make_shared<const LossTrace>(stretch_of(0, 0)));
  trace.spots.push_back(std::make_shared<const LossTrace>(stretch_of(loss, seconds)));
  return {std::move(trace)};
}

// A run that meets a fade or two, or none, has no narrow interval that is honest.
constexpr double kFewFades = 2;
const IndependentLoss kLight{{0.1, 0.1}};

INSTANTIATE_TEST_SUITE_P(
    Channels, IntervalOverSeeds,
    testing::Values(
        Case{"Independent", {IndependentLoss{{0.28, 0.28}}}, 50, 30},
        Case{"UnlikeSeats", {IndependentLoss{{0.1, 0.4}}}, 50, 60},
        Case{"ShortFadesSpread", {TimedBursts{{0.15, 0.15}, 100}}, 50, 30, 1.3, 750},
        Case{"LongFades", {TimedBursts{{0.05, 0.05}, 5000}}, 100, 30},
        Case{"LongFadesFewPhones", {TimedBursts{{0.05, 0.05}, 5000}}, 4, 60, kFewFades},
        Case{"LongRareFades", {TimedBursts{{0.005, 0.005}, 8000}}, 60, 30, kFewFades},
        Case{"TraceOutage", trace_with(1, 8), 30, 30, 1.4},
        Case{"TraceBadStretch", trace_with(0.35, 30), 10, 30},
        Case{"TraceBadSpot", trace_with(1, 60, 3), 30, 30, 1.3, 750},
        Case{"TraceEven", trace_with(0.28, 1200), 50, 30},
        Case{"OnePhone", {TimedBursts{{0.1, 0.1}, 3000}}, 1, 600},
        Case{"Shared", with_shared(kLight, {0.05, 300}), 10, 300},
        Case{"SharedSpread", with_shared(kLight, {0.05, 600}), 10, 300, 1.3, 750},
        Case{"SharedBriefSpread", with_shared(IndependentLoss{{0.25, 0.25}}, {0.05, 50}), 50, 60,
             1.3, 750},
        Case{"SharedRare", with_shared(kLight, {0.01, 400}), 50, 30, kFewFades},
        Case{"SharedLong", with_shared(kLight, {0.05, 5000}), 5, 1000},
        Case{"SharedLongShortRun", with_shared(kLight, {0.05, 5000}), 20, 60, kFewFades},
        Case{"SharedBrief", with_shared(IndependentLoss{{0.25, 0.25}}, {0.02, 10}), 200, 30},
        Case{"SharedMild", with_shared(TimedBursts{{0.1, 0.1}, 200}, {0.01, 100}), 200, 30},
        Case{"HalfTime",
             {IndependentLoss{{0.25, 0.25}}},
             50,
             60,
             1.3,
             0,
             {{20, 20, {0}, {kLight}}}}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace layercast
