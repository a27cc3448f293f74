// Predictions against phones that really decode. Every segment has new coefficients and few
// phones, so that the outcomes are close to independent.
#include <gtest/gtest.h>

#include <cmath>

#include "core/coding/encoder.h"
#include "core/phone/phone.h"
#include "core/planner/report/assessment.h"
#include "core/planner/scenarios.h"
#include "core/scenario/source.h"

namespace layercast {
namespace {

constexpr std::uint32_t kOutcomes = 12'000;

double measured_success(const Planner& planner) {
  constexpr std::uint32_t kPhonesPerSegment = 4;
  const Scenario& scenario = planner.scenario();
  const std::vector<Bytes> layers = read_layers(scenario, 0);
  Plan plan = planner.plan(1, 0, layers);
  Phones phones(scenario);
  std::uint32_t reached = 0;
  for (plan.segment = 0; plan.segment < kOutcomes / kPhonesPerSegment; ++plan.segment) {
    plan.contents = contents_of(plan, layers);
    const EncodedSegment encoded(plan, layers);
    phones.tune(encoded.air());
    for (std::uint32_t seat = 0; seat < kPhonesPerSegment; ++seat) {
      const std::uint32_t phone = (plan.segment * kPhonesPerSegment + seat) % scenario.phones();
      reached += phones.play(phone).layer == layers.size() ? 1 : 0;
    }
  }
  return 1.0 * reached / kOutcomes;
}

double four_errors_at(double success) { return 4 * std::sqrt(success * (1 - success) / kOutcomes); }

template <typename T>
struct Named {
  const char* name;
  T value;
};

template <typename T>
void PrintTo(const Named<T>& named, std::ostream* out) {
  *out << named.name;
}

std::vector<Named<LossModel>> channels() {
  return {{"independent", {IndependentLoss{{0.1, 0.3}}}},
          {"burst_ms", {TimedBursts{{0.1, 0.25}, 70}}},
          {"burst_packets", {SlotBursts{{0.2, 0.2}, 4}}},
          {"gilbert_elliott", {GilbertElliott{0.03, 0.1, 0.05, 0.7}}},
          {"corrupt", {.process = IndependentLoss{{0.2, 0.2}}, .corrupt = 2e-3}},
          {"trace", trace_with_outage(45)}};
}

std::vector<Named<Coding>> codings() {
  return {{"auto", {}},
          {"systematic", {.scheme = Scheme::kSystematic}},
          {"plain", {.scheme = Scheme::kPlain}},
          {"binary", {.scheme = Scheme::kSystematic, .field = Field::kBinary}},
          {"plain binary", {.scheme = Scheme::kPlain, .field = Field::kBinary}},
          {"sparse", {.scheme = Scheme::kSystematic, .density{0.4, 0.25}}},
          {"plain sparse", {.scheme = Scheme::kPlain, .density{0.3, 0.15}}},
          {"sparse binary",
           {.scheme = Scheme::kSystematic, .field = Field::kBinary, .density{0.3, 0.2}}}};
}

class RealDecoders : public ::testing::TestWithParam<std::tuple<Named<Coding>, Named<LossModel>>> {
 protected:
  // The packets are too few on purpose: common failures show an error in either direction.
  static void expect_predicted_share(std::uint32_t base, std::uint32_t top,
                                     std::uint32_t spread_ms) {
    Scenario scenario = one_group({12, 30}, std::get<1>(GetParam()).value, base + top);
    scenario.coding = std::get<0>(GetParam()).value;
    scenario.coding.packets = {base, top};
    scenario.spread_ms = spread_ms;
    const Planner planner(scenario);
    const double predicted = assess(planner).groups[0].mean_success;
    EXPECT_LT(predicted, 0.98);
    EXPECT_NEAR(measured_success(planner), predicted, four_errors_at(predicted));
  }
};

TEST_P(RealDecoders, ReachThePredictedShare) { expect_predicted_share(21, 45, 0); }

TEST_P(RealDecoders, ReachItUnderASpreadToo) { expect_predicted_share(19, 41, 400); }

INSTANTIATE_TEST_SUITE_P(Predictions, RealDecoders,
                         ::testing::Combine(::testing::ValuesIn(codings()),
                                            ::testing::ValuesIn(channels())));

class XorDecoders : public ::testing::TestWithParam<Named<LossModel>> {};

TEST_P(XorDecoders, ReachThePredictedShareNearTheSmallestBudget) {
  Scenario scenario = one_group({40, 120}, GetParam().value, 400);
  scenario.video.sizes[0] = {40 * 256, 120 * 256};
  scenario.packet_bytes = 256;
  // No budget saves what corruption takes, so the promise is of the rest.
  const double intact = std::pow(1 - GetParam().value.corrupt, 40 + 120);
  scenario.promise = 0.9 * intact;
  scenario.plan_for = 0.95 * intact;
  scenario.budget = min_budget(scenario).value() + 4;
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  ASSERT_TRUE(assessment.feasible);
  ASSERT_TRUE(assessment.limiting.allocation.layers[1].has_count_law());
  const double predicted = assessment.groups[0].mean_success;
  EXPECT_NEAR(measured_success(planner), predicted, four_errors_at(predicted));
}

INSTANTIATE_TEST_SUITE_P(Predictions, XorDecoders, ::testing::ValuesIn(channels()));

TEST(Predictions, HoldForXorRowsAndShapedSlotsInAirWindows) {
  Scenario scenario = one_group({30, 60}, fades(0.3, 100), 400);
  scenario.video.sizes[0] = {30 * 256, 60 * 256};
  scenario.packet_bytes = 256;

  scenario.air = {100, 60};
  scenario.budget = 700;
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  EXPECT_TRUE(assessment.limiting.allocation.layers[1].has_count_law());
  const double predicted = assessment.groups[0].mean_success;
  EXPECT_NEAR(measured_success(planner), predicted, four_errors_at(predicted));
}

// The simulations published at github.com/andreatassi/SparseRLNC (Apache-2.0): plain coding over
// GF(2) at 10% independent loss.
TEST(Predictions, AndDecodersMatchThePublishedTable) {
  struct Row {
    std::uint32_t source_packets;
    double density;
    std::uint32_t sent;
    double success;
  };
  for (const Row& row :
       {Row{10, 0.3, 25, 0.99518}, {20, 0.3, 35, 0.99878}, {50, 0.1, 65, 0.87728}}) {
    Scenario scenario = one_group({row.source_packets}, independent(0.1), row.sent);
    scenario.coding = {Scheme::kPlain, Field::kBinary, {row.density}, {row.sent}};
    const Planner planner(scenario);
    // An empty column fails all phones of a segment, which doubles the error.
    EXPECT_NEAR(measured_success(planner), row.success, 2 * four_errors_at(row.success));
    EXPECT_NEAR(assess(planner).groups[0].mean_success, row.success, four_errors_at(row.success));
  }
}

}  // namespace
}  // namespace layercast
