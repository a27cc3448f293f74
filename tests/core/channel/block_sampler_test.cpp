#include "core/channel/block_sampler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <numeric>
#include <string>

#include "core/channel/reception.h"

namespace layercast {
namespace {

constexpr std::uint32_t kSlots = 500;
const FrameTiming kEven{kSlots, 1000};
const FrameTiming kWindows{kSlots, 1000, AirWindows{80, 20}};

BlockSampler sampler_of(const FrameTiming& frame, Spread spread = {}) {
  return BlockSampler(Timeline(frame, spread, 10'000));
}

Reception draw(const BlockSampler& sampler, const LossProcess& process, std::uint32_t phone,
               std::uint32_t segment, double placement = 0.5) {
  Reception reception;
  reception.receive(sampler.timeline().slots(), [&](SlotWords lost) {
    sampler.draw(process, placement, Random(Stream::kLosses, {7, phone}), segment, lost);
  });
  return reception;
}

// Whether each slot of some frames is lost, put together from the blocks that own them.
std::vector<bool> losses_in(const BlockSampler& sampler, const LossProcess& process,
                            std::uint32_t phone, std::uint32_t first_frame, std::uint32_t frames) {
  const Timeline& timeline = sampler.timeline();
  const std::uint64_t first = std::uint64_t{first_frame} * timeline.slots();
  std::vector<bool> lost(std::size_t{frames} * timeline.slots());
  for (std::uint32_t segment = first_frame - (timeline.span_slots() - 1) / timeline.slots();
       segment < first_frame + frames; ++segment) {
    const Reception reception = draw(sampler, process, phone, segment);
    for (std::uint32_t slot = 0; slot < timeline.slots(); ++slot) {
      const std::uint64_t index = timeline.run_slot({segment, slot}) - first;
      if (index < lost.size()) lost[index] = !reception.hears(slot);
    }
  }
  return lost;
}

TraceReplay trace_of(std::vector<std::uint8_t> lost, double interval_ms) {
  return {{std::make_shared<LossTrace>(std::move(lost))}, interval_ms};
}

// A chain by its textbook figures, worked out apart from the code under test.
struct Theory {
  double bad_share = 0;
  double loss_good = 0;
  double loss_bad = 1;
  std::function<double(double slots, double ms)> memory;
};

Theory theory_of(const LossProcess& process) {
  if (const auto* timed = std::get_if<TimedBursts>(&process)) {
    const double rates = 1 / timed->burst_ms / (1 - timed->loss.worst);
    return {timed->loss.worst, 0, 1, [=](double, double ms) { return std::exp(-rates * ms); }};
  }
  GilbertElliott chain;
  if (const auto* bursts = std::get_if<SlotBursts>(&process)) {
    chain.r = 1 / bursts->burst_packets;
    chain.p = chain.r * bursts->loss.worst / (1 - bursts->loss.worst);
  } else {
    chain = std::get<GilbertElliott>(process);
  }
  const auto memory = [=](double slots, double ms) {
    const double steps = chain.step_ms > 0 ? ms / chain.step_ms : slots;
    const double fewest = std::floor(steps);
    return std::lerp(std::pow(1 - chain.p - chain.r, fewest),
                     std::pow(1 - chain.p - chain.r, fewest + 1), steps - fewest);
  };
  return {chain.p / (chain.p + chain.r), chain.loss_good, chain.loss_bad, memory};
}

struct Story {
  std::string name;
  LossProcess process;
  FrameTiming frame;
  // Of ten phones' receptions. A change here changes every user's results.
  std::uint64_t fingerprint = 0;
};

void PrintTo(const Story& story, std::ostream* out) { *out << story.name; }

class ChainOverTheRun : public testing::TestWithParam<Story> {};

// Two slots are both lost with chance m^2 + s (1 - s) L (loss_bad - loss_good)^2, where m is the
// mean loss and s the bad share. Phones are independent, so each count is binomial.
TEST_P(ChainOverTheRun, LosesPairsOfSlotsAsOftenAsTheorySaysAlsoAcrossSegments) {
  constexpr int kPhones = 6000;
  const Story& story = GetParam();
  const BlockSampler sampler = sampler_of(story.frame);
  const std::uint32_t edge = std::min(story.frame.next_window(0), 128U);
  const std::vector<std::pair<std::uint32_t, std::uint32_t>> pairs{
      {0, 0},           {0, 1},     {1, 3},     {63, 64},   {10, 30},   {5, 90},   {499, 499},
      {edge - 1, edge}, {499, 500}, {498, 501}, {480, 520}, {250, 750}, {999, 999}};
  const Theory theory = theory_of(story.process);
  const double mean = std::lerp(theory.loss_good, theory.loss_bad, theory.bad_share);
  const double variance =
      theory.bad_share * (1 - theory.bad_share) * std::pow(theory.loss_bad - theory.loss_good, 2);

  for (const std::uint32_t first_segment : {0, 999'998}) {
    std::vector<int> both_lost(pairs.size());
    for (int phone = 0; phone < kPhones; ++phone) {
      const std::array blocks{draw(sampler, story.process, phone, first_segment),
                              draw(sampler, story.process, phone, first_segment + 1)};
      const auto lost = [&](std::uint32_t at) { return !blocks[at / kSlots].hears(at % kSlots); };
      for (std::size_t i = 0; i < pairs.size(); ++i) {
        both_lost[i] += lost(pairs[i].first) && lost(pairs[i].second);
      }
    }
    for (std::size_t i = 0; i < pairs.size(); ++i) {
      const auto [from, to] = pairs[i];
      const double ms = sampler.timeline().offset_ms(to) - sampler.timeline().offset_ms(from);
      const double chance =
          from == to ? mean : mean * mean + variance * theory.memory(to - from, ms);
      const double sigma = std::sqrt(kPhones * std::abs(chance * (1 - chance)));
      EXPECT_NEAR(both_lost[i], kPhones * chance, 4.5 * sigma + 1)
          << from << " and " << to << " from segment " << first_segment;
    }
  }
}

TEST_P(ChainOverTheRun, HasTheSameFadesWhoeverOwnsTheSlots) {
  const Story& story = GetParam();
  LossProcess fades = story.process;
  if (auto* chain = std::get_if<GilbertElliott>(&fades)) {
    chain->loss_good = 0;
    chain->loss_bad = 1;
  }
  const BlockSampler unspread = sampler_of(story.frame);
  for (const Spread spread : {Spread{750, 5}, Spread{3300, 30}}) {
    const BlockSampler sampler = sampler_of(story.frame, spread);
    for (int phone = 0; phone < 40; ++phone) {
      ASSERT_EQ(losses_in(sampler, fades, phone, 5000, 3),
                losses_in(unspread, fades, phone, 5000, 3))
          << "phone " << phone << ", spread " << spread.ms;
    }
  }
}

TEST_P(ChainOverTheRun, DrawsTheSameLossesWithAnyCompilerOrLibrary) {
  const BlockSampler sampler = sampler_of(GetParam().frame, {750, 5});
  std::uint64_t fingerprint = 0;
  for (std::uint32_t phone = 0; phone < 10; ++phone) {
    for (const std::uint64_t word : draw(sampler, GetParam().process, phone, 3).heard) {
      fingerprint = Random(Stream::kLosses, {fingerprint, word}).next();
    }
  }
  EXPECT_EQ(fingerprint, GetParam().fingerprint);
}

INSTANTIATE_TEST_SUITE_P(
    BlockSampler, ChainOverTheRun,
    testing::Values(
        Story{"Fades", TimedBursts{{0.2, 0.2}, 100}, kEven, 0xc9b4389079388c68},
        Story{"FadesOfManySegments", TimedBursts{{0.3, 0.3}, 5000}, kEven, 0xfcf416ab408f9194},
        Story{"ShortFades", TimedBursts{{0.3, 0.3}, 5}, kEven, 0xac54096547da2a17},
        Story{"FadesInWindows", TimedBursts{{0.2, 0.2}, 60}, kWindows, 0x55374447551c2295},
        Story{"ShortFadesInWindows", TimedBursts{{0.3, 0.3}, 15}, kWindows, 0xcc6842422868dad4},
        Story{"LongBursts", SlotBursts{{0.2, 0.2}, 100}, kWindows, 0x877329060df4844b},
        Story{"ShortBursts", SlotBursts{{0.2, 0.2}, 3}, kWindows, 0xcc1623a356d9964b},
        Story{"SingleLosses", SlotBursts{{0.4, 0.4}, 1}, kEven, 0x133106f69b72ab7a},
        Story{"LeakyStates", GilbertElliott{0.002, 0.004, 0.05, 0.5}, kEven, 0xf66c4172e88658ad},
        Story{"NearlyAlternating", GilbertElliott{0.999, 0.98}, kEven, 0xf40278733887a9a7},
        Story{"Alternating", GilbertElliott{1, 1}, kEven, 0x7f60f08b034635d2},
        Story{"SlowSteps", GilbertElliott{.p = 0.01, .r = 0.05, .step_ms = 10}, kEven,
              0xd3e00bf8b5d6fd87},
        Story{"LongStepsWithoutMemory", GilbertElliott{.p = 0.3, .r = 0.7, .step_ms = 900}, kEven,
              0xbe80e208268b9e36},
        Story{"LongAlternatingSteps", GilbertElliott{.p = 0.5, .r = 0.9, .step_ms = 70}, kWindows,
              0xe90de1b0bc3e7aa2},
        Story{"QuickSteps", GilbertElliott{.p = 0.1, .r = 0.3, .step_ms = 0.7}, kEven,
              0x38ba0e5238ca4c6b},
        Story{"QuickAlternatingSteps", GilbertElliott{.p = 0.8, .r = 0.9, .step_ms = 1.3}, kWindows,
              0x90cd227da646acd3}),
    testing::PrintToStringParamName());

// Fades are exponential, so e^-2 of them last more than twice the mean.
TEST(BlockSampler, FadesAreAsLongAsTheModelSaysHoweverManySegmentsTheyCross) {
  const BlockSampler sampler = sampler_of({100, 1000}, {750, 10});
  for (const double burst_ms : {400.0, 5000.0}) {
    std::vector<double> lengths;
    for (int phone = 0; phone < 40; ++phone) {
      const auto frames = static_cast<std::uint32_t>(burst_ms / 2);
      double length = 0;
      for (const bool lost :
           losses_in(sampler, TimedBursts{{0.3, 0.3}, burst_ms}, phone, 1, frames)) {
        if (!lost && length > 0) lengths.push_back(length);
        length = lost ? length + 10 : 0;
      }
    }
    const auto fades = static_cast<double>(lengths.size());
    const auto long_ones =
        std::ranges::count_if(lengths, [&](double ms) { return ms > 2 * burst_ms; });
    EXPECT_NEAR(std::reduce(lengths.begin(), lengths.end()) / fades / burst_ms, 1, 0.05);
    EXPECT_NEAR(static_cast<double>(long_ones) / fades, std::exp(-2), 0.02);
  }
}

// A whole segment is lost with chance s exp(-T / burst), and the next too with exp(-T / burst).
TEST(BlockSampler, OneLostSegmentFollowsAnotherAsOftenAsTheorySays) {
  const BlockSampler sampler = sampler_of(kEven);
  const TimedBursts model{{0.1, 0.1}, 2000};
  double lost = 0;
  double followed = 0;
  for (int phone = 0; phone < 100; ++phone) {
    bool was_lost = false;
    for (std::uint32_t segment = 0; segment < 1000; ++segment) {
      const bool is_lost = std::ranges::max(draw(sampler, model, phone, segment).heard) == 0;
      lost += is_lost;
      followed += was_lost && is_lost;
      was_lost = is_lost;
    }
  }
  EXPECT_NEAR(lost / 100'000, 0.1 * std::exp(-0.5), 0.006);
  EXPECT_NEAR(followed / lost, std::exp(-0.5), 0.025);
}

TEST(BlockSampler, FadesInTimeStayWhereTheyAreWhenTheBudgetChanges) {
  const BlockSampler coarse = sampler_of(kEven);
  const BlockSampler fine = sampler_of({2 * kSlots, 1000});
  for (const LossProcess& process : {LossProcess{TimedBursts{{0.2, 0.2}, 100}},
                                     LossProcess{GilbertElliott{0.01, 0.05, 0, 1, 10}}}) {
    for (int phone = 0; phone < 20; ++phone) {
      const Reception few = draw(coarse, process, phone, 9);
      const Reception many = draw(fine, process, phone, 9);
      for (std::uint32_t slot = 0; slot < kSlots; ++slot) {
        ASSERT_EQ(few.hears(slot), many.hears(2 * slot));
      }
    }
  }
}

TEST(BlockSampler, IndependentLossFollowsThePlacement) {
  const BlockSampler sampler = sampler_of(kEven);
  const auto lost = losses_in(sampler, IndependentLoss{{0.1, 0.3}}, 0, 0, 200);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(lost, true)), 20'000, 550);
}

TEST(BlockSampler, NoLossHearsEverySlotAndTotalLossNone) {
  for (const std::uint32_t slots : {1, 70}) {
    const BlockSampler sampler = sampler_of({slots, 1000}, {750, 0});
    for (const double loss : {0.0, 1.0}) {
      for (const LossProcess& process :
           std::vector<LossProcess>{IndependentLoss{{loss, loss}}, TimedBursts{{loss, loss}, 10},
                                    SlotBursts{{loss, loss}, 10}, GilbertElliott{loss, 1 - loss},
                                    trace_of({loss == 1}, 10), trace_of({loss == 1}, 500)}) {
        EXPECT_EQ(std::ranges::count(losses_in(sampler, process, 0, 1, 1), true), slots * loss);
      }
    }
  }
}

TEST(BlockSampler, ATraceIsReadAtEachSlotsOwnTime) {
  Random random(Stream::kLosses, {1});
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<std::uint8_t> packets(1 + random.below(400));
    for (std::uint8_t& lost : packets) lost = random.uniform() < 0.3;
    const TraceReplay trace = trace_of(packets, std::exp(9 * random.uniform() - 3));
    const BlockSampler sampler = sampler_of(trial % 2 == 0 ? kEven : kWindows,
                                            {random.below(3000), random.below(kMaxEdgePercent)});
    const double start = random.uniform();
    Reception reception;
    reception.receive(kSlots, [&](SlotWords lost) { sampler.replay(trace, 0, start, lost); });
    for (std::uint32_t slot = 0; slot < kSlots; ++slot) {
      const auto packet =
          static_cast<std::size_t>(start * static_cast<double>(packets.size()) +
                                   sampler.timeline().block_slot_ms(slot) / trace.interval_ms);
      ASSERT_EQ(reception.hears(slot), packets[packet % packets.size()] == 0) << trial;
    }
  }
}

TEST(BlockSampler, ATraceRunsOnAcrossSegmentsAndEachPlacementHasItsSpot) {
  // One outage of 100 ms in a loop of three seconds, and a worse spot with one of 500 ms in two.
  std::vector<std::uint8_t> mild(300);
  std::fill_n(mild.begin() + 40, 10, 1);
  std::vector<std::uint8_t> harsh(200);
  std::fill_n(harsh.begin(), 50, 1);
  const TraceReplay trace{{std::make_shared<LossTrace>(mild), std::make_shared<LossTrace>(harsh)},
                          10};
  const BlockSampler sampler = sampler_of(kEven, {750, 5});
  for (int phone = 0; phone < 50; ++phone) {
    for (const auto& [placement, expected] : {std::pair{0.49, 100}, std::pair{0.5, 750}}) {
      int lost = 0;
      for (std::uint32_t segment = 0; segment < 6; ++segment) {
        const Reception reception = draw(sampler, trace, phone, segment, placement);
        for (std::uint32_t slot = 0; slot < kSlots; ++slot) lost += !reception.hears(slot);
      }
      EXPECT_EQ(lost, expected);
    }
  }
}

}  // namespace
}  // namespace layercast
