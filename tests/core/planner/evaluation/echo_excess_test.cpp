#include "core/planner/evaluation/echo_excess.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "support/radio_links.h"

namespace layercast {
namespace {

constexpr Fading kInStep{10, 4};

// Of the chance to hear fewer than 9 of 20 packets in 2 s.
double excess_of(const std::vector<WeightedPhone>& phones) {
  const UsedSlots slots = UsedSlots::evenly(Timeline(FrameTiming{20, 2000}, Spread{}, 4000), 20);
  return EchoExcess(phones).by_count(slots, 0)[8];
}

double excess_at(double margin_db, SlowDrift drift = {}) {
  const LossModel model{.radio = link_with({margin_db}, kInStep, drift)};
  return excess_of({{{&model}}});
}

TEST(EchoExcess, IsTheMeanOverTheDrift) {
  double mean = 0;
  for (int tenths = -50; tenths <= 50; ++tenths) {
    mean += excess_at(8 + 0.2 * tenths) * std::exp(-tenths * tenths / 200.0) /
            std::sqrt(200 * std::numbers::pi);
  }
  EXPECT_GT(mean, 2 * excess_at(8));
  // Levels that lie 1 dB apart overstate it a little.
  EXPECT_NEAR(excess_at(8, {2}) / mean, 1.06, 0.06);
}

TEST(EchoExcess, IsTheMeanOverTheSeats) {
  RadioLink link = link_with({0}, kInStep);
  link.seats = std::make_shared<const SeatMap>(SeatMap{.sinr_db = {5.5, 3}});
  const LossModel model{.radio = link};
  const double mean = 0.75 * excess_at(5.5) + 0.25 * excess_at(3);
  EXPECT_NEAR(excess_of({{{&model, 0.25}, 0.75}, {{&model, 1}, 0.25}}) / mean, 1.02, 0.02);
}

}  // namespace
}  // namespace layercast
