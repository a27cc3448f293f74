#include "core/coding/codes/shuffled_code.h"

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "core/base/random.h"
#include "core/coding/codes/shuffled_rule.h"
#include "core/coding/decoder.h"
#include "core/coding/shuffled_bound.h"
#include "support/row_of.h"

namespace layercast {
namespace {

LayerAllocation layer_of(std::uint32_t sources, std::uint32_t packets, double waste = kUsualWaste) {
  return {sources, packets, shuffled_code(sources, packets, waste)};
}

// Stored plans name w and P, and are valid only with the rule's own.
TEST(ShuffledCode, TakesItsRowsFromTheLayersOwnCountsAlikeInEveryBuild) {
  const ShuffledCode code = ShuffledCode::of({250, 342}).value();
  EXPECT_EQ(code.weight, 19);
  EXPECT_EQ(code.globals, 15);
  EXPECT_NEAR(code.waste, 0.18855957939, 1e-10);
  EXPECT_TRUE(layer_of(250, 342).is_valid());
  EXPECT_FALSE((LayerAllocation{250, 290, code}.is_valid()));
  EXPECT_FALSE((LayerAllocation{100, 342, code}.is_valid()));
}

TEST(ShuffledCode, IsLighterTheMoreItMayWasteAndNoWorseWithFewerSources) {
  Random random(Stream::kPlanSearch, {});
  int lighter = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    const std::uint32_t sources = 20 + random.below(trial % 3 == 0 ? 9000 : 400);
    const double waste = kMostWaste * std::pow(2, -18 * random.uniform());
    const LayerAllocation layer =
        layer_of(sources, sources + random.below(sources << random.below(5)) / 2, waste);
    const LayerAllocation smaller = layer.with_sources(random.below(sources));
    ASSERT_TRUE(layer.is_valid() && smaller.is_valid());
    const auto* code = std::get_if<ShuffledCode>(&layer.code);
    ASSERT_LE(smaller.has_count_law(), code != nullptr);
    if (code == nullptr) continue;
    ASSERT_LE(code->waste, waste);
    ASSERT_TRUE(!smaller.has_count_law() ||
                std::get<ShuffledCode>(smaller.code).waste <= code->waste);
    const std::uint32_t weight = ShuffledCode::of({sources, layer.packets}, 8 * waste)->weight;
    ASSERT_LE(weight, code->weight) << sources << " in " << layer.packets;
    lighter += weight < code->weight;
  }
  EXPECT_GT(lighter, 1000);
}

TEST(ShuffledCode, IsDenseWhereXorRowsHaveNoRoomOrWereNotChecked) {
  for (const auto& [sources, packets] : {std::pair{0, 9},
                                         {19, 400},
                                         {250, 9},
                                         {250, 250},
                                         {250, 256},
                                         {10'001, 20'000},
                                         {99, 200'001}})
    EXPECT_EQ(shuffled_code(sources, packets), LayerCode{}) << sources << " in " << packets;
}

TEST(Law, IsItsFormulaAndFallsNoFurtherAfter64SparePackets) {
  const ShuffledCode code{{}, 0.3};
  EXPECT_EQ(code.failure(250, -1), 1);
  EXPECT_EQ((ShuffledCode{{}, 9}.failure(250, 1)), 1);
  for (const int x : {0, 1, 7, 64}) {
    const double law = std::pow(256, -x) / 255 + 0.3 * std::pow(0.75, x) / (x + 1);
    EXPECT_NEAR(code.failure(250, x) / law, 1, 1e-12);
  }
  // Heavy rows have the tail of lighter ones, but do not pay for its first values.
  const ShuffledCode heavy{{}, 0.002};
  const double level = std::pow(0.75, 11) / 12;
  EXPECT_NEAR(heavy.failure(250, 0), 1.0 / 255 + 0.002 + 0.022 * level, 1e-15);
  EXPECT_NEAR(heavy.failure(250, 30) / code.failure(250, 30), 0.024 / 0.3, 1e-12);
  EXPECT_EQ(code.failure(250, 1000), code.failure(250, 64));
}

TEST(Law, OfTheFourthVersionIsAsItWas) {
  const DrawnCode code = DrawnCode::of({250, 342}).value();
  EXPECT_EQ(code, (DrawnCode{{25, 15}}));
  const double law = std::pow(256, -7) / 255 + 250 / 1600.0 * std::pow(0.75, 7) / 9;
  EXPECT_NEAR(code.failure(250, 7) / law, 1, 1e-12);
}

// A cover's certificate holds for segments that waste less.
TEST(Law, RisesWithTheWasteAndFallsWithSparePackets) {
  for (int step = 0; step < 80; ++step) {
    const ShuffledCode code{{}, 0.0005 * std::pow(1.2, step)};
    for (int x = 0; x <= 64; ++x) {
      ASSERT_LE(code.failure(250, x) * (1 - 1e-14),
                (ShuffledCode{{}, 1.2 * code.waste}.failure(250, x)));
      ASSERT_LE(code.failure(250, x + 1), code.failure(250, x));
    }
  }
}

// Every outcome occurred, and Pearson's statistic is within four deviations of its mean.
template <typename Key>
void expect_uniform(const std::map<Key, int>& counts, std::size_t outcomes, double draws) {
  ASSERT_EQ(counts.size(), outcomes);
  const double mean = draws / outcomes;
  double statistic = 0;
  for (const auto& [key, count] : counts) statistic += (count - mean) * (count - mean) / mean;
  EXPECT_NEAR(statistic, outcomes - 1, 4 * std::sqrt(2 * outcomes));
}

TEST(Shuffle, PutsAnyTwoPacketsInAnyTwoSlotsAlike) {
  const LayerAllocation layer = {24, 48, ShuffledCode{{6, 12}}};
  ASSERT_TRUE(layer.has_count_law());
  constexpr int kDraws = 50'000;
  std::array<std::map<std::pair<int, int>, int>, 2> counts;
  for (std::uint32_t segment = 0; segment < kDraws; ++segment) {
    const auto roles = layer.roles_on_air(repair_parameters(layer.code, 1, segment, 1).seed);
    const auto name = [&](std::size_t slot) {
      return static_cast<int>(roles[slot].index * 4) + static_cast<int>(roles[slot].kind);
    };
    ++counts[0][{name(0), name(1)}];
    ++counts[1][{name(20), name(47)}];
  }
  for (const auto& pairs : counts) expect_uniform(pairs, std::size_t{48} * 47, kDraws);
}

TEST(ShuffledRows, AreDealtFromIndependentDecksAndEachFollowsFromItsOwnHeader) {
  const RepairParameters code{7, ShuffledRows{2}};
  ASSERT_EQ(rows_in_deck(6, 2), 2);
  constexpr int kDecks = 30'000;
  std::vector<std::uint32_t> numbers(std::size_t{2} * kDecks);
  std::iota(numbers.rbegin(), numbers.rend(), 0);
  std::vector<std::uint32_t> all;
  code.draw_xor(6, numbers, all);
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    ASSERT_TRUE(
        std::ranges::equal(std::span(all).subspan(2 * i, 2), xor_row_of(code, numbers[i], 6)));
  }
  std::map<std::vector<std::uint32_t>, int> within;
  std::map<std::vector<std::uint32_t>, int> across;
  for (auto deck = all.begin(); deck != all.end(); deck += 4) {
    ++within[{deck, deck + 4}];
    if (deck != all.begin()) ++across[{deck - 2, deck + 2}];
  }
  expect_uniform(within, std::size_t{6} * 5 * 4 * 3, kDecks);
  expect_uniform(across, std::size_t{30} * 30, kDecks - 1);
}

// The heart of the proof, against the rows that really go on air.
TEST(ProvenBound, KnowsHowOftenHeardRowsMissASetOfSources) {
  constexpr int kDraws = 20'000;
  const LayerAllocation layer{14, 31, ShuffledCode{{3, 3}}};
  for (const auto& [sources, rows] : {std::pair{1, 9}, {2, 6}, {4, 4}, {7, 5}, {12, 2}}) {
    int even = 0;
    for (std::uint32_t seed = 0; seed < kDraws; ++seed) {
      std::vector<std::uint32_t> heard;
      for (const PacketRole role : layer.roles_on_air(seed)) {
        if (role.kind == PacketKind::kXor && std::ssize(heard) < rows) heard.push_back(role.index);
      }
      std::vector<std::uint32_t> columns;
      RepairParameters{seed, ShuffledRows{3}}.draw_xor(14, heard, columns);
      std::uint32_t odd = 0;
      for (std::size_t i = 0; i < columns.size(); ++i)
        odd ^= (std::cmp_less(columns[i], sources) ? 1U : 0U) << (i / 3);
      even += odd == 0;
    }
    const double mean = kDraws * chance_of_even_rows(layer, sources, rows);
    EXPECT_NEAR(even, mean, 4 * std::sqrt(mean)) << sources << " in " << rows;
  }
}

// Whether a phone that hears so many of the packets hears that in this slot.
using Pattern = bool (*)(std::uint64_t slot, std::uint64_t heard, std::uint64_t packets);

constexpr std::array<Pattern, 4> kPatterns{
    [](auto slot, auto heard, auto packets) { return slot >= packets - heard; },
    [](auto slot, auto heard, auto /*packets*/) { return slot < heard; },
    // Without the shuffle, one fade would take all the dense rows.
    [](auto slot, auto heard, auto packets) {
      return (slot + (packets - heard) / 2) % packets < heard;
    },
    [](auto slot, auto heard, auto packets) { return slot * heard % packets < heard; },
};

// By the decoder, whose rank other tests compare with that of textbook elimination.
bool has_full_rank(const LayerAllocation& layer, const RepairParameters& code,
                   std::span<const PacketRole> roles, Pattern hears, std::uint32_t spare) {
  static const AlignedBytes zeros(kCacheLine);
  static Decoder decoder(chosen_kernel());
  std::vector<PacketIn> sources(layer.source_packets);
  std::vector<PacketRole> repair_roles;
  for (std::uint32_t slot = 0; slot < layer.packets; ++slot) {
    if (!hears(slot, sources.size() + spare, layer.packets)) continue;
    if (roles[slot].kind == PacketKind::kSource) {
      sources[roles[slot].index] = zeros.data();
    } else {
      repair_roles.push_back(roles[slot]);
    }
  }
  std::ranges::sort(repair_roles);
  RepairRows rows;
  rows.reset(code, sources.size());
  for (const PacketRole& role : repair_roles) rows.add(role);
  std::vector<std::uint32_t> lost;
  for (std::uint32_t column = 0; column < sources.size(); ++column) {
    if (sources[column] == nullptr) lost.push_back(column);
  }
  EXPECT_EQ(repair_roles.size(), lost.size() + spare);
  std::vector<std::uint32_t> heard(repair_roles.size());
  std::iota(heard.begin(), heard.end(), 0);
  const std::vector<PacketIn> repairs(heard.size(), zeros.data());
  PacketBuffer recovered;
  return decoder.decode(rows, {sources, lost, heard, repairs, 1}, recovered).rank == sources.size();
}

// By the spare packets heard. A layer too small for XOR rows has the law's first term.
std::vector<double> bounds_of(const LayerAllocation& layer) {
  return layer.has_count_law()
             ? proven_failures(layer)
             : std::vector{0x1p0 / 255, 0x1p-8 / 255, 0x1p-16 / 255, 0x1p-24 / 255};
}

// With room for the chance of a sample.
double most_failures(double bound, std::uint32_t draws) {
  return draws * bound + 3.5 * std::sqrt(draws * bound * std::max(1 - bound, 0.0)) + 1;
}

struct LawCase {
  std::uint32_t sources;
  std::uint32_t packets;
  std::uint32_t draws;
  std::vector<std::uint32_t> spares{0, 1, 3};
  double waste = kUsualWaste;
};

void PrintTo(const LawCase& one, std::ostream* out) {
  *out << one.sources << "in" << one.packets << "wasting" << std::lround(1000 * one.waste);
}

using RealRanks = testing::TestWithParam<LawCase>;

TEST_P(RealRanks, KeepTheProvenBoundOnHostileLosses) {
  const LayerAllocation layer = layer_of(GetParam().sources, GetParam().packets, GetParam().waste);
  ASSERT_EQ(layer.has_count_law(), layer.source_packets >= 20);
  std::map<std::pair<std::size_t, std::uint32_t>, int> failures;
  for (std::uint32_t segment = 0; segment < GetParam().draws; ++segment) {
    const RepairParameters code = repair_parameters(layer.code, 1, segment, 1);
    const std::vector<PacketRole> roles = layer.roles_on_air(code.seed);
    for (std::size_t pattern = 0; pattern < kPatterns.size(); ++pattern) {
      for (const std::uint32_t spare : GetParam().spares)
        failures[{pattern, spare}] += !has_full_rank(layer, code, roles, kPatterns[pattern], spare);
    }
  }
  const std::vector<double> bounds = bounds_of(layer);
  for (const auto& [key, count] : failures) {
    EXPECT_LE(count, most_failures(bounds.at(key.second), GetParam().draws))
        << "pattern " << key.first << " with " << key.second << " to spare";
  }
}

INSTANTIATE_TEST_SUITE_P(
    Layers, RealRanks,
    testing::Values(LawCase{1, 9, 3000}, LawCase{2, 5, 3000}, LawCase{15, 40, 1000},
                    LawCase{20, 400, 1000}, LawCase{30, 90, 1000}, LawCase{38, 187, 1000},
                    LawCase{88, 257, 600}, LawCase{125, 2500, 200}, LawCase{250, 270, 400},
                    LawCase{250, 342, 300}, LawCase{1250, 1860, 30}, LawCase{4000, 4100, 20},
                    LawCase{10'000, 11'208, 6, {0, 8}}, LawCase{88, 257, 1500, {0}, 0.002},
                    LawCase{250, 342, 800, {0}, 0.002}, LawCase{1250, 1420, 100, {0}, 0.002},
                    LawCase{250, 329, 400, {0, 1, 3}, 1},
                    LawCase{106, 469, 400, {3, 5, 8}, kMostWaste},
                    LawCase{267, 427, 300, {6, 9, 14}, kMostWaste}));

TEST(Law, WouldBeBrokenWithoutTheShuffle) {
  constexpr std::uint32_t kDraws = 100;
  const LayerAllocation layer = layer_of(250, 342);
  std::vector<PacketRole> roles;
  while (roles.size() < layer.packets) roles.push_back(layer.role_of(roles.size()));
  int failures = 0;
  for (std::uint32_t segment = 0; segment < kDraws; ++segment) {
    const RepairParameters code = repair_parameters(layer.code, 1, segment, 1);
    failures += !has_full_rank(layer, code, roles, kPatterns[2], 0);
  }
  EXPECT_GT(failures, 2 * most_failures(layer.failure_by_count(0), kDraws));
}

// bench/rule_survey has a finer grid.
using Rule = testing::TestWithParam<std::uint32_t>;

TEST_P(Rule, KeepsTheProvenBoundWithinTheLaw) {
  const std::uint32_t sources = GetParam();
  const double step = sources < 200 ? 1.2 : sources < 1000 ? 1.4 : 2 + sources / 2500.0;
  int checked = 0;
  for (std::uint32_t repairs = 1; sources + repairs <= 200'000; repairs = repairs * step + 1) {
    std::vector<LayerAllocation> layers;
    for (const double waste : {0.002, 0.03, 0.5, kMostWaste}) {
      const LayerAllocation layer = layer_of(sources, sources + repairs, waste);
      if (layer.has_count_law() && (layers.empty() || layers.back() != layer))
        layers.push_back(layer);
    }
    for (const LayerAllocation& layer : layers) {
      ++checked;
      EXPECT_LE(bound_over_law(layer), 1) << layer.packets << ", " << layer.failure_by_count(0);
    }
  }
  EXPECT_GT(checked, sources < 27 ? 5 : 10);
}

INSTANTIATE_TEST_SUITE_P(Sources, Rule,
                         testing::Values(20, 23, 27, 38, 60, 88, 125, 180, 250, 400, 700, 1250,
                                         3000, 10'000));

// Its heavy rows and few repair packets once lay between the lines of the grid.
TEST(ProvenBound, IsWithinTheLawWhereNextToAllDenseRowsAreHeard) {
  int checked = 0;
  for (const std::uint32_t sources : {536, 1839, 9826}) {
    for (std::uint32_t repairs = 20; repairs <= 60; ++repairs) {
      const LayerAllocation layer =
          layer_of(sources, sources + repairs, repairs % 2 == 1 ? 0.01 : 0.002);
      if (!layer.has_count_law()) continue;
      ++checked;
      EXPECT_LE(bound_over_law(layer), 1) << sources << " in " << layer.packets;
    }
  }
  EXPECT_GT(checked, 60);
  EXPECT_LE(bound_over_law({536, 563, code_of_weight({536, 563}, 116).value()}), 1);
  EXPECT_LE(bound_over_law({9826, 9876, code_of_weight({9826, 9876}, 2217).value()}), 1);
}

TEST(ProvenBound, RefusesAnotherLayersRowsAndLighterOnes) {
  EXPECT_GT(bound_over_law({250, 290, shuffled_code(250, 342)}), 2);
  const ShuffledCode code = ShuffledCode::of({250, 342}).value();
  EXPECT_GT(bound_over_law({250, 342, ShuffledCode{{code.weight - 4, code.globals}, code.waste}}),
            2);
  EXPECT_GT(bound_over_law({250, 342, ShuffledCode{{code.weight, 5}, code.waste}}), 2);
}

}  // namespace
}  // namespace layercast
