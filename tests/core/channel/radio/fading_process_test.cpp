#include "core/channel/radio/fading_process.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include "core/channel/radio/outage.h"

namespace layercast {
namespace {

constexpr double kHz = 10;
constexpr double kNoBlur = 0;

std::vector<float> powers_of(const FadingProcess& process, std::uint64_t phone, double start_ms,
                             double gap_ms, std::size_t slots) {
  std::vector<double> ms(slots);
  for (std::size_t slot = 0; slot < slots; ++slot) ms[slot] = gap_ms * static_cast<double>(slot);
  std::vector<float> powers;
  const Random random(Stream::kRadioLink, {1, phone});
  process.follow<1>(random, random.fork(0), process.times_of(start_ms, ms),
                    [&](std::uint32_t /*slot*/, const auto& its) { powers.push_back(its(0)); });
  return powers;
}

// Of the sum of so many equal Rice branches, with a mean of 1. It is a Poisson mixture of gammas.
double density_at(double power, int branches, double k) {
  const double scale = branches * (k + 1);
  double density = 0;
  for (int more = 0; more < (k > 0 ? 200 : 1); ++more) {
    const double weight =
        k > 0 ? more * std::log(branches * k) - branches * k - std::lgamma(more + 1) : 0;
    density += scale * std::exp(weight + (branches + more - 1) * std::log(scale * power) -
                                scale * power - std::lgamma(branches + more));
  }
  return density;
}

double outage_at(double level, int branches, double k) {
  constexpr int kSteps = 200;
  double sum = 0;
  for (int step = 0; step < kSteps; ++step)
    sum += density_at((step + 0.5) * level / kSteps, branches, k);
  return sum * level / kSteps;
}

struct ClosedForm {
  int branches;
  double k;
  double level_db;
};

class ClosedForms : public ::testing::TestWithParam<ClosedForm> {};

// The rate of crossings is Rice's, by the density of the power and the mean speed of its root.
TEST_P(ClosedForms, GiveTheOutageAndTheRateOfFades) {
  constexpr std::size_t kPhones = 400;
  constexpr std::size_t kSlots = 20'000;
  constexpr double kGapMs = 1;
  const auto [branches, k, level_db] = GetParam();
  const double level = std::pow(10, level_db / 10);
  const FadingProcess process(Branches::of(branches, k, 0), kHz, kNoBlur);
  double below = 0;
  double fades = 0;
  for (std::uint64_t phone = 0; phone < kPhones; ++phone) {
    for (bool was_below = true; const float power : powers_of(process, phone, 0, kGapMs, kSlots)) {
      below += power < level ? 1 : 0;
      fades += !std::exchange(was_below, power < level) && power < level ? 1 : 0;
    }
  }
  EXPECT_NEAR(below / (kPhones * kSlots) / outage_at(level, branches, k), 1, 0.03);
  EXPECT_NEAR(outage(process.branches(), level) / outage_at(level, branches, k), 1, 1e-3);
  const double per_s = kHz * std::sqrt(2 * std::numbers::pi * level / branches / (k + 1)) *
                       density_at(level, branches, k);
  EXPECT_NEAR(fades / (kPhones * kSlots * kGapMs / 1000) / per_s, 1, 0.03);
}

INSTANTIATE_TEST_SUITE_P(Fading, ClosedForms,
                         ::testing::Values(ClosedForm{1, 0, 0}, ClosedForm{1, 0, -20},
                                           ClosedForm{2, 0, -10}, ClosedForm{3, 0, -3},
                                           ClosedForm{4, 0, -6}, ClosedForm{1, 10, -5},
                                           ClosedForm{2, 10, -3}, ClosedForm{4, 10, -1}));

TEST(FadingProcesses, RememberAsClarkesSpectrumSays) {
  constexpr std::size_t kPhones = 2000;
  constexpr std::size_t kSlots = 1000;
  constexpr double kGapMs = 12.5;
  for (const double k : {0.0, 10.0}) {
    const FadingProcess process(Branches::of(1, k, 0), kHz, kNoBlur);
    std::array<double, 90> sums{};
    for (std::uint64_t phone = 0; phone < kPhones; ++phone) {
      const std::vector<float> powers = powers_of(process, phone, 0, kGapMs, kSlots + sums.size());
      for (std::size_t lag = 0; lag < sums.size(); ++lag) {
        for (std::size_t slot = 0; slot < kSlots; slot += 3)
          sums[lag] += (powers[slot] - 1) * (powers[slot + lag] - 1);
      }
    }
    for (std::size_t lag = 0; lag < sums.size(); ++lag) {
      const double field =
          j0(2 * std::numbers::pi * kHz * kGapMs * static_cast<double>(lag) / 1000);
      EXPECT_NEAR(sums[lag] / sums[0], (field * field + 2 * k * field) / (1 + 2 * k), 0.02)
          << k << " " << lag;
    }
  }
}

// Two antennas that correlate by r have the powers (1 + r) / 2 and (1 - r) / 2, each exponential.
TEST(FadingProcesses, CorrelatedAntennasGiveLessDiversity) {
  constexpr double kCorrelation = 0.7;
  constexpr double kMore = (1 + kCorrelation) / 2;
  constexpr double kLess = (1 - kCorrelation) / 2;
  const FadingProcess process(Branches::of(2, 0, kCorrelation), kHz, kNoBlur);
  std::vector<float> sample;
  const Random random(Stream::kRadioLink, {400'000});
  while (sample.size() < 400'000) {
    const Random own = random.fork(sample.size());
    process.follow<1>(
        own, own.fork(0), std::array{TapeTime{0}},
        [&](std::uint32_t /*slot*/, const auto& power_of) { sample.push_back(power_of(0)); });
  }
  for (const double level : {0.1, 0.5, 2.0}) {
    const double share =
        1 - (kMore * std::exp(-level / kMore) - kLess * std::exp(-level / kLess)) / kCorrelation;
    const auto below = static_cast<double>(
        std::ranges::count_if(sample, [&](float power) { return power < level; }));
    EXPECT_NEAR(below / static_cast<double>(sample.size()) / share, 1, 0.03) << level;
    EXPECT_NEAR(outage(Branches::of(2, 0, kCorrelation), level) / share, 1, 0.005) << level;
  }
}

TEST(FadingProcesses, APathIsTheSameWhicheverTimesAreAskedFor) {
  const FadingProcess process(Branches::of(3, 2, 0.3), 150, kNoBlur);
  const std::vector<float> whole = powers_of(process, 7, 0, 0.25, 4000);
  const std::vector<float> sparse = powers_of(process, 7, 500, 5, 100);
  for (std::size_t slot = 0; slot < sparse.size(); ++slot)
    EXPECT_EQ(sparse[slot], whole[2000 + 20 * slot]);
}

TEST(FadingProcesses, TheFirstOfManyPathsIsAPhonesOwn) {
  const FadingProcess process(Branches::of(2, 1, 0), kHz, 1);
  const std::vector<float> alone = powers_of(process, 3, 0, 7, 3);
  const Random random(Stream::kRadioLink, {1, 3});
  process.follow<kManyPhones>(random, random.fork(0),
                              process.times_of(0, std::array{0.0, 7.0, 14.0}),
                              [&](std::uint32_t slot, const auto& power_of) {
                                EXPECT_EQ(power_of(0), alone[slot]);
                                EXPECT_NE(power_of(1), alone[slot]);
                              });
}

// Stored runs replay by these bits.
TEST(FadingProcesses, GiveTheSameBitsEverywhere) {
  std::uint64_t digest = 0;
  for (const float power :
       powers_of(FadingProcess(Branches::of(4, 3, 0.2), 77, 1.3), 5, 1e7, 1.7, 5000))
    digest = Random(Stream::kRadioLink, {digest, std::bit_cast<std::uint32_t>(power)}).next();
  EXPECT_EQ(digest, 10912361765302546522U);
}

}  // namespace
}  // namespace layercast
