#include <gmock/gmock.h>

#include <cmath>
#include <regex>

#include "core/base/random.h"
#include "core/scenario/load_fixture.h"
#include "core/scenario/run_settings.h"
#include "core/scenario/wording.h"

namespace layercast {
namespace {

using testing::EndsWith;

class AirPeriods : public Load {
 protected:
  // The scenario, or else that of each offer in its refusal.
  std::vector<Scenario> accepted_or_offered(const std::vector<std::string>& settings) const {
    const std::string said = refusal_of(settings);
    if (said == "accepted") return {with(settings)};
    const std::regex offer(R"((\S+=[\d.]+) with (\S+=[\d.]+))");
    std::vector<Scenario> offered;
    for (std::sregex_iterator next(said.begin(), said.end(), offer), end; next != end; ++next) {
      std::vector<std::string> mended = settings;
      mended.insert(mended.end(), {next->str(1), next->str(2)});
      offered.push_back(with(mended));
    }
    EXPECT_FALSE(offered.empty()) << said;
    return offered;
  }
};

TEST_F(AirPeriods, ThatASegmentWouldCutAreRefusedWithSegmentsThatHoldThem) {
  const std::string cut =
      ", and cut the video to that length: `layer_packets`, each row of `sizes` and "
      "`coding.packets` are for one segment";
  EXPECT_THAT(
      refusal_of({"budget=125", "air={period_ms=320,on_ms=40}"}),
      EndsWith("set segment_ms=960 with budget=120, or segment_ms=1280 with budget=160" + cut));
  EXPECT_THAT(refusal_of({"air={period_ms=2560,on_ms=40}"}),
              EndsWith("set segment_ms=2560 with budget=1280" + cut));
  EXPECT_THAT(refusal_of({"air={period_ms=33.3337,on_ms=10}"}),
              EndsWith("set air.period_ms=33.33333333 with air.on_ms=9.999890001"));
}

TEST_F(AirPeriods, WithNoPauseFitAnySegment) {
  EXPECT_DOUBLE_EQ(with({"air={period_ms=320,on_ms=320}"}).timing().air_share(), 1);
}

TEST_F(AirPeriods, KeepEverySlotOfARunWithinTheWindowsOfACarrierThatRunsOn) {
  constexpr double kRoundingMs = 1e-3;
  Random random(Stream::kLosses, {1});
  for (int trial = 0; trial < 100; ++trial) {
    const double period_ms = std::array{10.0, 80.0, 102.4, 320.0, 33.3337, 2560.0}[random.below(6)];
    const double on_ms = period_ms * (1 + random.below(9)) / 10;
    for (const Scenario& scenario : accepted_or_offered(
             {"segment_ms=" + std::to_string(100 * (1 + random.below(30))),
              "air={period_ms=" + to_text(period_ms) + ",on_ms=" + to_text(on_ms) + "}"})) {
      EXPECT_NEAR(scenario.timing().air_share(), on_ms / period_ms, 1e-8) << trial;
      const Timeline timeline = scenario.timeline();
      for (std::uint32_t slot = 0; slot < 20 * scenario.budget; ++slot) {
        const double ms = 1000 * to_seconds(timeline.start_of_slot(slot)) + kRoundingMs;
        ASSERT_LT(std::fmod(ms, scenario.air->period_ms), scenario.air->on_ms + 2 * kRoundingMs)
            << trial << ", slot " << slot;
      }
    }
  }
}

TEST_F(AirPeriods, ThatAStoredRunCutStillOpen) {
  RunSettings settings{.scenario = with({})};
  settings.scenario.air = {320, 40};
  EXPECT_DOUBLE_EQ(parse_run_settings(serialize(settings)).scenario.timing().air_share(), 0.16);
}

}  // namespace
}  // namespace layercast
