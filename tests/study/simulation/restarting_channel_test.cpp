#include "study/simulation/restarting_channel.h"

#include <gtest/gtest.h>

#include <string>

namespace layercast {
namespace {

constexpr AirWindows kWindows{80, 20};
const double kMiddle = LossRange{0.1, 0.3}.at(0.5);

struct Story {
  std::string name;
  LossModel model;
  std::optional<AirWindows> air;
  // Of the first ten phones' receptions, as 0.2.0 drew them.
  std::uint64_t fingerprint = 0;
};

void PrintTo(const Story& story, std::ostream* out) { *out << story.name; }

class EveryChain : public testing::TestWithParam<Story> {};

TEST_P(EveryChain, DrawsTheLossesThatItAlwaysDrew) {
  const Scenario scenario{.seed = 7,
                          .budget = 2500,
                          .air = GetParam().air,
                          .groups = {{.phones = 10, .loss = GetParam().model}}};
  std::uint64_t fingerprint = 0;
  for (std::uint32_t phone = 0; phone < 10; ++phone) {
    for (const std::uint64_t word : draw_restarting_channel(scenario, phone, 3).heard) {
      fingerprint = Random(Stream::kLosses, {fingerprint, word}).next();
    }
  }
  EXPECT_EQ(fingerprint, GetParam().fingerprint);
}

INSTANTIATE_TEST_SUITE_P(
    RestartingChannel, EveryChain,
    testing::Values(
        Story{"Independent", {IndependentLoss{{kMiddle, kMiddle}}}, {}, 0xde93112a26efaf0b},
        Story{"LongFades", {TimedBursts{{0.2, 0.2}, 100}}, {}, 0xf6947a258f5edaba},
        Story{"ShortFades", {TimedBursts{{0.3, 0.3}, 1}}, {}, 0x27a4ca0a83b1e033},
        Story{"LongFadesInWindows", {TimedBursts{{0.2, 0.2}, 60}}, kWindows, 0x93c4ae29f0ff984d},
        Story{"ShortFadesInWindows", {TimedBursts{{0.3, 0.3}, 2}}, kWindows, 0xefcb16c07587773b},
        Story{"LongBursts", {SlotBursts{{0.2, 0.2}, 100}}, {}, 0xd716a566f07fa6d8},
        Story{"ShortBursts", {SlotBursts{{0.2, 0.2}, 3}}, kWindows, 0xa310167968da4562},
        Story{"SingleLosses", {SlotBursts{{0.4, 0.4}, 1}}, {}, 0x87032b5242ce3fdd},
        Story{"RareSingleLosses", {SlotBursts{{0.005, 0.005}, 1}}, {}, 0xe1fc94eb5170c108},
        Story{"LeakyStates", {GilbertElliott{0.002, 0.004, 0.05, 0.5}}, {}, 0xd03c5b2f46b42754}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace layercast
