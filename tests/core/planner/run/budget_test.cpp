#include <gtest/gtest.h>

#include <cmath>

#include "core/base/random.h"
#include "core/planner/measures.h"
#include "core/planner/plain_search.h"
#include "core/planner/report/alternatives.h"
#include "core/planner/report/assessment.h"
#include "core/planner/scenarios.h"
#include "core/planner/untuned_scenario.h"

namespace layercast {
namespace {

// The smallest budgets that separate searches have found.
struct Reference {
  const char* name;
  std::uint32_t spread;
  std::uint32_t in_own_frame;
  std::uint32_t for_the_group;
  // In its own frame, evenly interleaved, good to 1%.
  std::uint32_t at_promise;
  double best_kbps;
};

void PrintTo(const Reference& reference, std::ostream* out) { *out << reference.name; }

class Example : public ::testing::TestWithParam<Reference> {};

TEST_P(Example, NeedsAboutTheReferenceAndKeepsItsPromises) {
  const Reference& reference = GetParam();
  const Assessment assessment = assess(Planner(example(reference.name, {"spread_ms=750"})));
  EXPECT_TRUE(assessment.feasible);
  EXPECT_LE(*assessment.min_budget, 1.005 * reference.spread);
  EXPECT_GE(*assessment.min_budget, 0.98 * reference.spread);
  EXPECT_LT(assessment.min_budget_at_promise, assessment.min_budget);
  EXPECT_LT(assessment.risk, 1e-4);
  for (const GroupPrediction& group : assessment.groups) EXPECT_GE(group.worst_success, 0.995);
}

TEST_P(Example, NeedsAboutTheReferenceInItsOwnFrameAndForTheGroupAlone) {
  const Reference& reference = GetParam();
  const Assessment in_own_frame = assess(Planner(example(reference.name, {"spread_ms=0"})));
  EXPECT_NEAR(*in_own_frame.min_budget, reference.in_own_frame, 0.005 * reference.in_own_frame);
  EXPECT_NEAR(*in_own_frame.min_budget_at_promise, reference.at_promise,
              0.02 * reference.at_promise);
  EXPECT_GE(in_own_frame.mean_kbps, 0.995 * reference.best_kbps);
  EXPECT_NEAR(*min_budget(example(reference.name, {"protect=group", "spread_ms=750"})),
              reference.for_the_group, 0.006 * reference.for_the_group);
}

INSTANTIATE_TEST_SUITE_P(Budget, Example,
                         ::testing::Values(Reference{"kestrel-arena", 1023, 1417, 876, 1223, 3991},
                                           Reference{"tight-cell", 723, 752, 681, 736, 3719},
                                           Reference{"same-average", 800, 906, 780, 859, 0},
                                           Reference{"long-fades", 1176, 1644, 1086, 1398, 0}));

TEST(Budget, TheUsualSpreadNeedsFewerSlotsThanAShorterOne) {
  EXPECT_LE(*min_budget(example("kestrel-arena")), 968);
}

TEST(Budget, AShorterSpreadKeepsTheBitrateOfSegmentsOfAllSizes) {
  for (const std::uint32_t budget : {600, 700, 1000}) {
    Scenario scenario{.segments = 100,
                      .budget = budget,
                      .shed_peaks = true,
                      .video{.sizes = {{37'500, 87'500, 37'500}}, .streams = {{.variation = 0.4}}},
                      .coding{.scheme = Scheme::kSystematic},
                      .groups{{.name = "tier",
                               .phones = 3000,
                               .target_layer = 2,
                               .loss{TimedBursts{{0.2, 0.3}, 100}}}}};
    const double chosen = assess(Planner(scenario)).mean_kbps;
    scenario.spread_ms = 750;
    // The tolerance of 0.25%, and the error of two sampled predictions.
    EXPECT_GT(chosen, 0.996 * assess(Planner(scenario)).mean_kbps) << budget;
  }
}

TEST(Budget, AirTimeInWindowsCostsMore) {
  Scenario scenario = one_group({500}, fades(0.2, 20), 2000);
  scenario.spread_ms = 0;
  EXPECT_NEAR(*min_budget(scenario), 842, 2);
  scenario.air = {80, 20};
  EXPECT_NEAR(*min_budget(scenario), 949, 10);
  scenario.air = {250, 62.5};
  EXPECT_NEAR(*min_budget(scenario), 1187, 10);
}

TEST(Budget, ATraceNeedsWhatOutlastsItsOutage) {
  // A third of a second is lost, and one more packet in each second.
  Scenario scenario = one_group({200}, trace_with_outage(33), 400);
  scenario.spread_ms = 0;
  EXPECT_NEAR(*min_budget(scenario), 200 / 0.66, 3);
}

// Without a spread this outage takes more than the promise allows at any budget.
TEST(Budget, ARefusalOnOneLongOutageShowsItsProgress) {
  std::vector<std::uint8_t> lost(30'000);
  std::fill_n(&lost[10'000], 300, 1);
  const Scenario scenario =
      one_group({40}, {TraceReplay{{std::make_shared<const LossTrace>(std::move(lost))}, 10}}, 200);
  const Planner planner(scenario);
  std::vector<double> shares;
  const Alternatives offers = what_would_fit(
      planner, assess(planner), [&](std::string_view, std::uint64_t done, std::uint64_t total) {
        shares.push_back(1.0 * done / total);
      });
  EXPECT_TRUE(offers.video_share);
  ASSERT_GT(shares.size(), 10);
  EXPECT_TRUE(std::ranges::is_sorted(shares));
  EXPECT_EQ(shares.back(), 1);
}

TEST(Budget, ATraceThatNeverFailsKeepsEvenTheStrictestPromise) {
  Scenario scenario = one_group({200}, trace_with_outage(33), 400);
  scenario.plan_for = 0.999999;
  EXPECT_TRUE(assess(Planner(scenario)).feasible);
}

TEST(Budget, CoverageLeavesOutTheWorstSeats) {
  Scenario covered = one_group({100}, {IndependentLoss{{0.1, 0.5}}}, 200);
  covered.groups[0].coverage = 0.5;
  EXPECT_EQ(assess(Planner(covered)).min_budget,
            assess(Planner(one_group({100}, independent(0.3), 200))).min_budget);
}

TEST(Budget, EveryBudgetFromTheSmallestOnIsEnoughAndNoneBelow) {
  Scenario scenario = one_group({12, 30, 45}, fades(0.2, 40), 1);
  const std::uint32_t smallest = *min_budget(scenario);
  for (scenario.budget = smallest - 2; scenario.budget < smallest + 5; ++scenario.budget) {
    const Assessment assessment = assess(Planner(scenario));
    EXPECT_EQ(assessment.min_budget, smallest);
    EXPECT_EQ(assessment.feasible, scenario.budget >= smallest);
    EXPECT_TRUE(!assessment.feasible || assessment.groups[0].worst_success >= scenario.plan_for);
  }
}

class OnBurstyTrace : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(OnBurstyTrace, IsAcceptedFromTheSmallestOnAndNeverRefusedBesideAProof) {
  Random random(Stream::kLayerSizes, {GetParam()});
  std::vector<std::uint8_t> lost(20'000);
  for (std::size_t packet = 1; packet < lost.size(); ++packet)
    lost[packet] = random.uniform() < (lost[packet - 1] == 1 ? 0.85 : 0.005);
  Scenario scenario = one_group(
      {4, 12}, {TraceReplay{{std::make_shared<const LossTrace>(std::move(lost))}, 20}}, 1);
  scenario.segments = GetParam() % 2 == 0 ? 300 : 600;
  scenario.spread_ms = 0;
  const std::uint32_t smallest = min_budget(scenario).value();
  for (const std::uint32_t budget : {smallest - 1, smallest, 2 * smallest, 3 * smallest + 13}) {
    scenario.budget = budget;
    const Assessment assessment = assess(Planner(scenario));
    EXPECT_EQ(assessment.min_budget, smallest) << budget;
    EXPECT_EQ(assessment.feasible, budget >= smallest) << budget;
    EXPECT_EQ(assessment.feasible, assessment.groups[0].worst_success >= scenario.plan_for)
        << budget;
  }
}

INSTANTIATE_TEST_SUITE_P(Budget, OnBurstyTrace, ::testing::Range<std::uint64_t>(0, 8));

TEST(Budget, NoneHelpsAgainstCorruptionSilenceOrEndlessFades) {
  LossModel corrupting = independent(0.1);
  corrupting.corrupt = 1e-3;
  for (const LossModel& loss : {corrupting, independent(1), fades(0.3, 5000)}) {
    const Planner planner(one_group({20}, loss, 100));
    const Assessment assessment = assess(planner);
    EXPECT_FALSE(assessment.min_budget);
    EXPECT_EQ(assessment.limiting_group, "all");
    EXPECT_TRUE(must_refuse(planner));
  }
}

TEST(Budget, TheHopelessGroupLimitsHoweverManySpotsAnotherHas) {
  LossModel spots = trace_with_outage(1);
  auto& replay = std::get<TraceReplay>(spots.process);
  replay.spots.resize(6, std::shared_ptr(replay.spots.front()));
  Scenario scenario = one_group({20}, spots, 100);
  scenario.groups.push_back({"hopeless", 10'000, 100, 1, 1, independent(0.1)});
  scenario.groups.back().loss.corrupt = 0.01;
  EXPECT_EQ(assess(Planner(scenario)).limiting_group, "hopeless");
}

TEST(Budget, BurstsCountedInSlotsAreOutlastedByEnoughSlots) {
  Scenario scenario = one_group({3}, {SlotBursts{{0.2, 0.2}, 2000}}, 100);
  scenario.spread_ms = 0;
  const Assessment assessment = assess(Planner(scenario));
  // A fifth of the phones start in a burst, which must have ended for all but 1 in 40 of them.
  EXPECT_NEAR(*assessment.min_budget, 2000 * std::log(40), 20);
}

TEST(Budget, TheLimitingSegmentIsNotAlwaysTheLargest) {
  Scenario scenario = one_group({10, 100}, independent(0.02), 500);
  scenario.groups.push_back({.name = "far",
                             .first_phone = 10'000,
                             .phones = 5000,
                             .target_layer = 1,
                             .loss = fades(0.4, 80)});
  scenario.spread_ms = 0;
  scenario.video.sizes = {{160, 1600}, {160, 2400}, {640, 800}};
  const Assessment assessment = assess(Planner(scenario));
  EXPECT_EQ(assessment.limiting.segment, 2);
  EXPECT_EQ(assessment.limiting.allocation.layers[0].source_packets, 40);
}

TEST(Budget, TheSmallestForARunIsEnoughForEachOfItsSegments) {
  Scenario scenario = one_group({20, 10, 40}, fades(0.2, 30), 1);
  scenario.video.streams[0].variation = 0.55;
  scenario.budget = *assess(Planner(scenario)).min_budget;
  const Planner planner(scenario);
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment)
    EXPECT_GT(plan_of(planner, segment).predicted[0], 0.9949) << segment;
}

TEST(Budget, EveryRemedyForARefusalIsEnough) {
  const Scenario scenario = example("tight-cell", {"budget=700"});
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  const Alternatives alternatives = what_would_fit(planner, assessment);
  ASSERT_TRUE(is_refused(scenario, assessment));

  Scenario smaller = scenario;
  for (std::uint32_t& bytes : smaller.video.sizes[0]) bytes *= *alternatives.video_share;
  EXPECT_GE(*alternatives.video_share, 0.9);
  EXPECT_FALSE(must_refuse(Planner(smaller)));
  Scenario covered = scenario;
  for (Group& group : covered.groups) group.coverage = *alternatives.coverage;
  EXPECT_FALSE(must_refuse(Planner(covered)));
  EXPECT_EQ(alternatives.top_target, 3);
}

struct Untuned {
  std::uint64_t seed;
  std::uint32_t most_packets;
};

void PrintTo(const Untuned& untuned, std::ostream* out) {
  *out << "seed " << untuned.seed << " up to " << untuned.most_packets;
}

class AgainstPlainSearch : public ::testing::TestWithParam<Untuned> {};

TEST_P(AgainstPlainSearch, TheBudgetIsWithinTwoPercentAndTheBitrateWithinAHalf) {
  Scenario scenario = untuned_scenario(GetParam().seed, GetParam().most_packets);
  scenario.budget = 1;
  const std::uint32_t smallest = *min_budget(scenario);
  scenario.budget = std::max(1.0, (smallest - scenario.video.layers() - 1) / 1.02);
  EXPECT_FALSE(plainly_keep_promises(scenario));

  scenario.budget = 1.1 * smallest + 2;
  const std::optional<double> richest = plainly_raise_bitrate(scenario);
  ASSERT_TRUE(richest);
  EXPECT_GE(assess(Planner(scenario)).mean_kbps, 0.995 * *richest);
}

// bench/planner_survey takes many more.
INSTANTIATE_TEST_SUITE_P(Budget, AgainstPlainSearch,
                         ::testing::Values(Untuned{0, 8}, Untuned{2, 8}, Untuned{3, 8},
                                           Untuned{2, 100}, Untuned{3, 100}, Untuned{0, 1000},
                                           Untuned{1, 1000}));

}  // namespace
}  // namespace layercast
