// Packets of several subframes, against the same channel drawn subframe by subframe.
#include "core/channel/packet_span.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "core/channel/block_sampler.h"
#include "core/channel/two_state_chain.h"
#include "support/radio_links.h"

namespace layercast {
namespace {

constexpr std::uint32_t kSubframes = 3;
constexpr std::uint32_t kPackets = 128;
constexpr std::uint32_t kPhones = 4000;
const PacketSpan kSpan{{1, 2}};

// How many packets each phone loses, where `draw(phone, words)` gives slots of which so many make
// one packet.
std::vector<int> packets_lost(std::uint32_t slots_in_packet, const auto& draw) {
  std::vector<int> counts(kPhones);
  for (std::uint32_t phone = 0; phone < kPhones; ++phone) {
    std::vector<std::uint64_t> words(words_for(kPackets * slots_in_packet));
    draw(phone, SlotWords(words));
    for (std::uint32_t packet = 0; packet < kPackets; ++packet) {
      bool is_lost = false;
      for (std::uint32_t slot = 0; slot < slots_in_packet; ++slot)
        is_lost |= has_slot(words, packet * slots_in_packet + slot);
      counts[phone] += is_lost ? 1 : 0;
    }
  }
  std::ranges::sort(counts);
  return counts;
}

std::vector<int> packets_lost_to(const LossProcess& process, std::uint32_t slots_in_packet,
                                 const PacketSpan& span) {
  const BlockSampler sampler(
      Timeline({kPackets * slots_in_packet, 1.0 * kPackets * kSubframes}, {}, 1000));
  return packets_lost(slots_in_packet, [&](std::uint32_t phone, SlotWords lost) {
    sampler.draw(process, 0.5, Random(Stream::kLosses, {slots_in_packet, phone}), 0, lost, span);
  });
}

std::vector<int> packets_lost_on(const RadioLink& link, std::uint32_t slots_in_packet,
                                 const PacketSpan& span) {
  std::vector<double> times;
  while (times.size() < std::size_t{kPackets} * slots_in_packet)
    times.push_back(static_cast<double>(times.size()) * kSubframes / slots_in_packet);
  RadioBlock block(link, 0, times, span);
  return packets_lost(slots_in_packet, [&](std::uint32_t phone, SlotWords lost) {
    block.turn_to(Random(Stream::kRadioLink, {phone}), 1);
    block.draw(0, lost);
  });
}

double share_of(const std::vector<int>& counts) {
  double sum = 0;
  for (const int count : counts) sum += count;
  return sum / kPhones / kPackets;
}

// Of the worst hundredth of the phones.
int tail_of(const std::vector<int>& counts) { return counts[kPhones - kPhones / 100]; }

TEST(PacketSpan, AChainLosesAsManyPacketsAsItsSubframesDoAndNoFewerInItsWorstBlocks) {
  for (const LossProcess& process : std::vector<LossProcess>{
           IndependentLoss{{0, 0.3}}, TimedBursts{{0.1, 0.3}, 20}, TimedBursts{{0.1, 0.1}, 2},
           TimedBursts{{0.05, 0.05}, 0.3}, SlotBursts{{0.2, 0.2}, 5}, SlotBursts{{0.2, 0.2}, 1},
           GilbertElliott{0.05, 0.3, 0, 1, 7}, GilbertElliott{0.9, 0.8, 0, 1, 10},
           GilbertElliott{0.01, 0.1, 0, 1, 0.4}, GilbertElliott{0.2, 0.05, 1, 0}}) {
    const std::vector<int> truth = packets_lost_to(process, kSubframes, {});
    const std::vector<int> spanned = packets_lost_to(process, 1, kSpan);
    EXPECT_NEAR(share_of(spanned), share_of(truth), 0.008) << process.index();
    EXPECT_NEAR(packet_loss({.process = process, .span = kSpan}, 0.5), share_of(truth), 0.008);
    EXPECT_GE(tail_of(spanned), tail_of(truth) - 2) << process.index();
  }
}

TEST(PacketSpan, AChainWhoseStatesLoseOnlySomeIsNeverFlattered) {
  const GilbertElliott process{0.1, 0.3, 0.02, 0.5};
  const double truth = share_of(packets_lost_to(process, kSubframes, {}));
  const double spanned = share_of(packets_lost_to(process, 1, kSpan));
  EXPECT_GT(spanned, truth);
  EXPECT_LT(spanned, 1.3 * truth);
}

// The planner certifies a group by its worst phone.
TEST(PacketSpan, AHigherLossBeginsFadesSoonerAndEndsThemLater) {
  for (const double burst_ms : {0.2, 3.0, 200.0}) {
    double onset = 0;
    double end = HUGE_VAL;
    for (int step = 1; step < 100; ++step) {
      const TwoStateChain chain =
          *chain_of(TimedBursts{{0, 0.9}, burst_ms}, step / 100.0, {{1, 6, 7}});
      EXPECT_GT(chain.forget_rate * chain.bad_share, onset);
      EXPECT_LE(chain.forget_rate * (1 - chain.bad_share), end);
      onset = chain.forget_rate * chain.bad_share;
      end = chain.forget_rate * (1 - chain.bad_share);
    }
  }
}

TEST(PacketSpan, AFadingPhoneLosesExactlyThePacketsOfWhichItLosesASubframe) {
  for (const RadioLink& link :
       {link_with({6}, Fading{2}), link_with({10}, Fading{100}), link_with({4}, Fading{20, 5}),
        link_with({8}, Fading{10}, {2, 100}), link_with({1}, std::nullopt, {1, 100})}) {
    const std::vector<int> spanned = packets_lost_on(link, 1, kSpan);
    EXPECT_EQ(spanned, packets_lost_on(link, kSubframes, {}));
    EXPECT_GT(share_of(spanned), 1.02 * share_of(packets_lost_on(link, 1, {})));
    const double expected = packet_loss({.radio = link, .span = kSpan}, 1);
    EXPECT_NEAR(expected, share_of(spanned), 0.15 * expected);
  }
}

// Q507
TEST(PacketSpan, EachSubframeMeetsTheDriftOfItsOwnMoment) {
  const RadioLink link = link_with({3}, std::nullopt, {5, 0.004});
  const std::vector<int> truth = packets_lost_on(link, kSubframes, {});
  EXPECT_EQ(packets_lost_on(link, 1, kSpan), truth);
  EXPECT_LT(share_of(packets_lost_on(link, 1, {kSpan.later_ms, true})), 0.85 * share_of(truth));
}

TEST(PacketSpan, ASteadySignalLosesEachSubframeByItself) {
  const RadioLink link = link_with({0.26}, std::nullopt);
  EXPECT_NEAR(share_of(packets_lost_on(link, 1, kSpan)), 1 - 0.9 * 0.9 * 0.9, 0.003);
}

TEST(PacketSpan, ATraceLosesEveryPacketThatMayTouchALoss) {
  const LossTrace trace({1, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0});
  const auto fates = [&](double interval_ms) {
    const LossTrace spanned = kSpan.trace_of_packets(trace, interval_ms);
    return std::vector(spanned.lost().begin(), spanned.lost().end());
  };
  EXPECT_THAT(fates(20), testing::ElementsAre(1, 0, 0, 0, 1, 1, 1, 0, 0, 0, 1, 1));
  EXPECT_THAT(fates(0.6), testing::ElementsAre(1, 0, 1, 1, 1, 1, 1, 0, 1, 1, 1, 1));
}

TEST(PacketSpan, APlannerThatIgnoresBurstsStillKnowsHowManyPacketsAreLost) {
  const LossModel model{.process = TimedBursts{{0.2, 0.2}, 50},
                        .cell_fades = SharedFades{0.05, 300},
                        .radio = link_with({8}, Fading{2}),
                        .span = kSpan};
  EXPECT_NEAR(packet_loss(without_bursts(model), 1), packet_loss(model, 1), 1e-9);
}

}  // namespace
}  // namespace layercast
