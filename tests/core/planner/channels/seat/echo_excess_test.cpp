#include "core/planner/channels/seat/echo_excess.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>

#include "core/planner/channels/chain/recursion.h"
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

// The gain at even times under Rayleigh fading, as a sum of scattered waves.
std::vector<std::complex<double>> true_gains(std::size_t packets, double periods_apart,
                                             Random& random) {
  constexpr int kWaves = 128;
  constexpr double kTurn = 2 * std::numbers::pi;
  std::vector<std::complex<double>> gains(packets);
  for (int index = 0; index < kWaves; ++index) {
    const double shift = std::cos(std::numbers::pi * (index + random.uniform()) / kWaves);
    const std::complex<double> step = std::polar(1.0, kTurn * shift * periods_apart);
    const double size = std::sqrt(-std::log(1 - random.uniform()) / kWaves);
    std::complex<double> wave = std::polar(size, kTurn * random.uniform());
    for (std::complex<double>& gain : gains) gain += wave *= step;
  }
  return gains;
}

TEST(EchoExcess, CoversTrueRayleighFading) {
  constexpr std::uint32_t kPackets = 16;
  constexpr int kBlocks = 30'000;
  const UsedSlots slots =
      UsedSlots::evenly(Timeline(FrameTiming{kPackets, 2000}, Spread{}, 4000), kPackets);
  Random random(Stream::kPlanCertificate, {1});
  for (const double periods_apart : {0.6, 1.1}) {
    std::vector<std::vector<std::complex<double>>> blocks(kBlocks);
    for (auto& gains : blocks) gains = true_gains(kPackets, periods_apart, random);
    for (const double margin_db : {0, 3, 6}) {
      const double level = std::pow(10, -(margin_db + 0.26) / 10);
      const auto is_heard = [&](std::complex<double> gain) { return std::norm(gain) > level; };
      std::vector<double> seen(kPackets + 1);
      for (const auto& gains : blocks)
        seen[std::ranges::count_if(gains, is_heard)] += 1.0 / kBlocks;

      const LossModel model{
          .radio = link_with({margin_db}, Fading{periods_apart * kPackets / 2, 0}, {})};
      const PhoneModel phone{&model};
      const std::vector<double> counts = exact_counts({phone, 0}, slots);
      EchoExcess echoes(std::vector{WeightedPhone{phone}});
      const std::span<const double> excess = echoes.by_count(slots, 0);
      double truly = 0;
      double by_chain = 0;
      for (std::size_t heard = 0; heard < kPackets && by_chain < 0.05; ++heard) {
        truly += seen[heard];
        by_chain += counts[heard];
        EXPECT_LE(truly - 3 * std::sqrt(truly / kBlocks),
                  by_chain + (excess.empty() ? 0 : excess[heard]))
            << periods_apart << " periods apart, " << margin_db << " dB, " << heard << " heard";
      }
    }
  }
}

}  // namespace
}  // namespace layercast
