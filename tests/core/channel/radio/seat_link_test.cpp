#include "core/channel/radio/seat_link.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>

#include <numeric>
#include "core/channel/loss_model.h"
#include "core/channel/radio/fading_chain.h"
#include "support/radio_links.h"

namespace layercast {
namespace {

std::vector<int> losses(const RadioLink& radio, std::size_t mode, double start_ms, double gap_ms,
                        std::uint32_t slots, std::uint64_t phone = 0) {
  std::vector<double> times(slots);
  for (std::size_t slot = 0; slot < slots; ++slot) times[slot] = gap_ms * static_cast<double>(slot);
  RadioBlock block(radio, start_ms, times);
  block.turn_to(Random(Stream::kRadioLink, {1, phone}), 1);
  std::vector<std::uint64_t> words(words_for(slots));
  block.draw(mode, words);
  std::vector<int> lost(slots);
  for (std::uint32_t slot = 0; slot < slots; ++slot) lost[slot] = has_slot(words, slot) ? 1 : 0;
  return lost;
}

RadioLink as_stored_by_0_7(RadioLink radio) {
  radio.propagation = std::make_shared<const Propagation>(
      Propagation::with_chain(radio.propagation->fading(), radio.propagation->drift()));
  return radio;
}

double share_lost(const std::vector<int>& lost) {
  return static_cast<double>(std::ranges::count(lost, 1)) / static_cast<double>(lost.size());
}

TEST(FadingChain, HasRicesShareAndLengthOfFades) {
  const std::vector<std::array<double, 5>> known{{0, 10, 0.5, 0.09516, 265.36},
                                                 {0, 10, 2, 0.09516, 66.34},
                                                 {0, 3, 10, 0.39419, 36.67},
                                                 {4, 6, 2, 0.06849, 135.73},
                                                 {10, 3, 10, 0.09985, 31.53}};
  for (const auto& [k, margin_db, hz, loss, burst_ms] : known) {
    // Together with the BLER curve, this factor comes to k.
    const TwoStateChain chain = fading_chain({hz, k / (1 - k / 800)}, margin_db - 0.26);
    EXPECT_NEAR(chain.bad_share, loss, 1e-5);
    EXPECT_NEAR(1 / chain.forget_rate / (1 - chain.bad_share), burst_ms, 0.01);
  }
}

TEST(FadingChain, ABetterSeatFadesNoOftenerAndNoLonger) {
  constexpr double kRounding = 1e-12;
  for (const Fading fading : {Fading{2, 0}, {2, 1}, {2, 10}, {2, 100}, {200, 0}, {200, 10}}) {
    for (int margin_db = -160; margin_db < 160; ++margin_db) {
      const TwoStateChain worse = fading_chain(fading, margin_db);
      const TwoStateChain better = fading_chain(fading, margin_db + 1);
      EXPECT_LE(better.forget_rate * better.bad_share,
                worse.forget_rate * worse.bad_share + kRounding);
      EXPECT_GE(better.forget_rate * (1 - better.bad_share),
                worse.forget_rate * (1 - worse.bad_share) - kRounding);
    }
  }
}

TEST(FadingChain, IsWhatAnOlderRunsPhonesMeet) {
  const RadioLink radio = as_stored_by_0_7(link_with({10}, Fading{2}));
  const std::vector<int> lost = losses(radio, 0, 0, 2, 500'000);
  double fades = 0;
  for (std::size_t slot = 1; slot < lost.size(); ++slot) fades += lost[slot] > lost[slot - 1];
  // Each limit is four standard errors, from about 1,400 fades.
  EXPECT_NEAR(share_lost(lost), 0.09516, 0.013);
  EXPECT_NEAR(share_lost(lost) * 1e6 / fades, 66.34, 8);
}

TEST(SeatLinks, ASturdyModesFadesLieWithinAFastOnes) {
  const RadioLink radio = link_with({12, 5}, Fading{5}, {3, 1});
  const std::vector<int> sturdy = losses(radio, 0, 0, 2, 50'000);
  const std::vector<int> fast = losses(radio, 1, 0, 2, 50'000);
  EXPECT_GT(share_lost(sturdy), 0.03);
  EXPECT_GT(share_lost(fast), 2 * share_lost(sturdy));
  EXPECT_TRUE(std::ranges::equal(sturdy, fast, std::less_equal()));
}

TEST(SeatLinks, BlocksThatOverlapMeetTheSameFadesAndDrift) {
  const RadioLink radio = link_with({5}, Fading{2}, {3, 1});
  // Only a slot near the threshold hangs on its block's own errors.
  for (const auto& [link, most_apart] :
       {std::pair{radio, 50}, std::pair{as_stored_by_0_7(radio), 0}}) {
    const std::vector<int> whole = losses(link, 0, 0, 4, 5000);
    for (int first = 0; first < 4500; first += 173) {
      const std::vector<int> block = losses(link, 0, 4.0 * first, 4, 500);
      EXPECT_LE(std::inner_product(block.begin(), block.end(), whole.begin() + first, 0,
                                   std::plus(), std::not_equal_to()),
                most_apart)
          << first;
    }
  }
}

TEST(SeatLinks, LoseTheirMeanUnderEveryProfile) {
  for (const DelayProfile profile : {DelayProfile::kFlat, DelayProfile::kTdlA30,
                                     DelayProfile::kTdlB100, DelayProfile::kTdlC300}) {
    RadioLink radio = link_with({3, 3}, std::nullopt);
    radio.propagation = std::make_shared<const Propagation>(Fading{100, 0, profile}, SlowDrift(),
                                                            Antennas{2}, std::vector{0.3, 0.8});
    for (const std::size_t mode : {0, 1}) {
      const double mean = mean_loss(in_mode({.radio = radio}, mode), 1);
      EXPECT_NEAR(share_lost(losses(radio, mode, 0, 2, 200'000)), mean, 0.01);
      EXPECT_EQ(SeatLink(radio, 1, mode).mean_loss(), mean);
    }
    // A code with less parity bridges fewer notches.
    EXPECT_EQ(SeatLink(radio, 1, 0).mean_loss() < SeatLink(radio, 1, 1).mean_loss(),
              profile != DelayProfile::kFlat);
  }
}

// S140
TEST(SeatLinks, AFadeOutlastsANewDrift) {
  const RadioLink still = link_with({5}, Fading{0.5});
  const RadioLink drifting = link_with({5}, Fading{0.5}, {1e-9, 0.1});
  EXPECT_EQ(losses(drifting, 0, 0, 20, 2000), losses(still, 0, 0, 20, 2000));
}

TEST(SeatLinks, WithoutFadingAModeLosesATenthAtItsThreshold) {
  const RadioLink radio = link_with({0.26, -0.26, 5}, std::nullopt);
  EXPECT_NEAR(share_lost(losses(radio, 0, 0, 1, 20'000)), 0.1, 0.01);
  EXPECT_NEAR(share_lost(losses(radio, 1, 0, 1, 20'000)), 0.9, 0.01);
  EXPECT_EQ(SeatLink(radio, 1, 2).mean_loss(), 0);
}

TEST(SeatLinks, AGaussianDriftTakesASeatBelowItsThreshold) {
  const RadioLink radio = link_with({3}, std::nullopt, {3, 10});
  double lost = 0;
  for (std::uint64_t phone = 0; phone < 10'000; ++phone)
    lost += share_lost(losses(radio, 0, 0, 1, 4, phone)) / 10'000;
  EXPECT_NEAR(lost, 0.159, 0.015);
  EXPECT_NEAR(SeatLink(radio, 1, 0).mean_loss(), 0.159, 0.002);
}

TEST(SeatMaps, TheSeatAtTheCoverageIsTheWorstThatIsCovered) {
  const SeatMap map{.sinr_db = {30, 20, 10, -5}};
  EXPECT_EQ(map.at(0), 30);
  EXPECT_EQ(map.at(0.75), 10);
  EXPECT_EQ(map.at(0.751), -5);
  EXPECT_EQ(map.at(1), -5);
}

}  // namespace
}  // namespace layercast
