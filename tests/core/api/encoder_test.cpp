#include "layercast/encoder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "core/api/small_broadcast.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kTwoModes = R"(
  mode_loss = { fast = 0.05 }
  [[mode]]
  name = "robust"
  packet_bytes = 40
  [[mode]]
  name = "fast"
  packet_bytes = 100
)";

std::vector<Bytes> zeros_for(const BroadcastPlan& plan, std::uint32_t segment) {
  std::vector<Bytes> layers;
  for (const std::uint32_t size : plan.layer_bytes(segment)) layers.emplace_back(size);
  return layers;
}

TEST(BroadcastPlan, KeepsThePromisesFromTheSmallestBudgetUp) {
  const BroadcastPlan plan = small_plan();
  EXPECT_EQ(plan.budget(), 90);
  EXPECT_THAT(plan.layer_bytes(0), ElementsAre(625, 1250, 1875));
  EXPECT_EQ(plan.start(3), 3s);
  EXPECT_EQ(plan.deadline(3), 5s);

  const std::uint32_t least = plan.min_budget().value();
  EXPECT_TRUE(small_plan({"budget=" + std::to_string(least)}).keeps_promises());
  EXPECT_FALSE(small_plan({"budget=" + std::to_string(least - 1)}).keeps_promises());
}

TEST(BroadcastPlan, OwnPacketsMustKeepThePromisesForUnforeseenSizes) {
  const BroadcastPlan plan = small_plan({"coding.packets=[20, 28, 36]"});
  ASSERT_TRUE(plan.keeps_promises());
  std::vector<Bytes> layers = zeros_for(plan, 0);
  layers[2].resize(3500);
  EXPECT_THROW(PacketEncoder(plan, {1}).encode(0, layers), BudgetTooSmall);
}

TEST(BroadcastPlan, OwnPacketsTakeWhatWasCutToFit) {
  const BroadcastPlan plan =
      small_plan({"coding.packets=[40, 15, 21]", "group.all.target_layer=1"});
  const auto cut = plan.cut_to_fit(std::vector<std::uint32_t>{900, 1800, 2700});
  std::vector<Bytes> layers;
  for (const std::uint32_t size : cut.value()) layers.emplace_back(size);
  EXPECT_NO_THROW(PacketEncoder(plan, {1}).encode(0, layers));
}

TEST(BroadcastPlan, NamesWhatIsWrongWithAScenario) {
  EXPECT_THAT([] { small_plan({"budgit=3"}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("budgit")));
  EXPECT_THAT([] { BroadcastPlan("/no/such.toml"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("/no/such.toml")));
}

TEST(PacketEncoder, GivesASecondSenderTheSameBytes) {
  const SmallBroadcast first(small_plan(), 2);
  const SmallBroadcast second(small_plan(), 2);
  EXPECT_EQ(first.encoder.announcement(), second.encoder.announcement());
  EXPECT_EQ(first.datagrams, second.datagrams);
}

TEST(PacketEncoder, GivesTheSameBytesWhetherOrNotItMayShed) {
  const BroadcastPlan plan = small_plan();
  const PacketEncoder strict(plan, {1});
  const PacketEncoder shedding(plan, {1}, Oversize::kShed);
  for (const std::size_t bytes : {1, 300, 700, 1100, 1500, 1900}) {
    const std::vector layers{Bytes(bytes), Bytes(2000 - bytes), Bytes(bytes)};
    EXPECT_EQ(strict.encode(0, layers), shedding.encode(0, layers)) << bytes;
  }
}

TEST(PacketEncoder, SpreadSegmentsInterleaveAndShareNoAirTime) {
  const BroadcastPlan plan = small_plan({"spread_ms=750"});
  const PacketEncoder encoder(plan, {1});
  std::set<std::chrono::nanoseconds> taken;
  for (std::uint32_t segment = 0; segment < 3; ++segment) {
    const std::vector<TimedPacket> packets = encoder.encode(segment, zeros_for(plan, segment));
    EXPECT_TRUE(std::ranges::is_sorted(packets, {}, &TimedPacket::air_time));
    EXPECT_GE(packets.front().air_time, plan.start(segment));
    EXPECT_GT(packets.back().air_time, plan.start(segment + 1));
    EXPECT_LT(packets.back().air_time, plan.start(segment + 1) + 750ms);
    for (const TimedPacket& packet : packets) EXPECT_TRUE(taken.insert(packet.air_time).second);
  }
}

TEST(PacketEncoder, AnnouncesAWindowThatOutlastsTheDeadline) {
  EXPECT_EQ(PacketEncoder(small_plan(), {1}).announcement().window, 4);
  EXPECT_EQ(PacketEncoder(small_plan({"deadline_ms=9500"}), {1}).announcement().window, 13);
}

TEST(PacketEncoder, RefusesWhatItCannotPromiseUnlessThePacketsAreFixed) {
  const BroadcastPlan plan = small_plan({"budget=40"});
  EXPECT_THROW(PacketEncoder(plan, {1}).encode(0, zeros_for(plan, 0)), BudgetTooSmall);
  const BroadcastPlan fixed = small_plan({"budget=40", "coding.packets=[8,13,19]"});
  EXPECT_EQ(PacketEncoder(fixed, {1}).encode(0, zeros_for(fixed, 0)).size(), 40);
}

TEST(PacketEncoder, RefusesWhatKeepsOnlyPromisesThatBestEffortHasEased) {
  const std::string far = R"(
    [[group]]
    name = "far"
    phones = 10
    target_layer = 3
    loss = 0.5
  )";
  const auto plan_in = [&](std::uint32_t budget) {
    return small_plan(
        {"budget=" + std::to_string(budget), "packet_bytes=100", "group.all.target_layer=1"}, far);
  };
  const std::uint32_t least = plan_in(1).min_budget().value();
  for (const std::uint32_t budget : {least - 1, least - 2, least / 2, least / 3}) {
    const BroadcastPlan plan = plan_in(budget);
    const PacketEncoder encoder(plan, {1});
    EXPECT_THROW(encoder.encode(0, zeros_for(plan, 0)), BudgetTooSmall) << budget;
    EXPECT_EQ(encoder.encode_segment(0, std::vector<Bytes>(3, Bytes(10))).layers_sent, 3);
  }
}

TEST(PacketEncoder, GivesALargeSegmentTheSlotsThatTheRunLeavesIdle) {
  const BroadcastPlan plan =
      small_plan({"budget=7000", "packet_bytes=16", "video.layer_kbps=[1,2,3]"});
  std::vector<Bytes> layers(3, Bytes(24'000));
  EXPECT_EQ(PacketEncoder(plan, {1}).encode_segment(0, layers).layers_sent, 3);
  layers[0].resize(56'000);
  layers[2].resize(144'000);
  EXPECT_EQ(PacketEncoder(plan, {1}, Oversize::kShed).encode_segment(0, layers).layers_sent, 2);
}

TEST(PacketEncoder, RefusesASegmentThatOutgrewTheBudget) {
  const PacketEncoder encoder(small_plan(), {1});
  EXPECT_NO_THROW(encoder.encode(0, std::vector<Bytes>{Bytes(700), Bytes(1400), Bytes(2000)}));
  EXPECT_THROW(encoder.encode(1, std::vector<Bytes>(3, Bytes(2900))), BudgetTooSmall);
}

// The layers that a phone with no loss gets.
std::size_t layers_decoded(const PacketEncoder& encoder, const SentSegment& sent) {
  PacketDecoder decoder(encoder.announcement());
  std::size_t layers = 0;
  for (const TimedPacket& packet : sent.packets) layers += decoder.receive(packet.bytes).size();
  return layers;
}

TEST(PacketEncoder, ShedsWhatOutgrewTheBudgetFromTheTopIfAllowedTo) {
  for (const BroadcastPlan& plan : {small_plan(), small_plan({"coding.packets=[12,20,30]"})}) {
    const PacketEncoder encoder(plan, {1}, Oversize::kShed);
    for (std::uint32_t too_large = 0; too_large < 3; ++too_large) {
      std::vector<Bytes> layers = zeros_for(plan, 0);
      layers[too_large].resize(10'000);
      EXPECT_THROW(PacketEncoder(plan, {1}).encode(0, layers), BudgetTooSmall);
      const SentSegment sent = encoder.encode_segment(0, layers);
      EXPECT_EQ(sent.layers_sent, too_large);
      EXPECT_EQ(layers_decoded(encoder, sent), too_large);
      EXPECT_EQ(encoder.encode(0, layers), sent.packets);
    }
  }
}

TEST(PacketEncoder, ShedsALayerThatIsOverTheLimitEvenWhereItsSlotsAreThere) {
  const BroadcastPlan plan = small_plan({"packet_bytes=4", "budget=12000"});
  const PacketEncoder encoder(plan, {1}, Oversize::kShed);
  const std::vector<Bytes> layers{Bytes(8), Bytes(40'001), Bytes(8)};
  const SentSegment sent = encoder.encode_segment(0, layers);
  EXPECT_EQ(sent.layers_sent, 1);
  EXPECT_EQ(layers_decoded(encoder, sent), 1);
  EXPECT_THROW(PacketEncoder(plan, {1}).encode(0, layers), std::invalid_argument);
}

TEST(PacketEncoder, RefusesALayerThatNoHeaderCouldTellInItsMode) {
  const BroadcastPlan plan = small_plan({"budget=20000", "coding.mode='robust'"}, kTwoModes);
  const std::vector<Bytes> layers{Bytes(8), Bytes(8), Bytes(40 << 14)};
  EXPECT_THROW(PacketEncoder(plan, {1}).encode(0, layers), std::invalid_argument);
}

TEST(PacketEncoder, SendsNoPacketThatGivesNobodyAnything) {
  const PacketEncoder encoder(small_plan(), {1}, Oversize::kShed);
  EXPECT_EQ(encoder.encode(0, std::vector{Bytes(10'000), Bytes(1), Bytes(1)}).size(), 0);
  EXPECT_EQ(encoder.encode(0, std::vector<Bytes>(3)).size(), 0);
}

TEST(PacketEncoder, CountsNoLayerWhoseRowsAreDependent) {
  const BroadcastPlan plan = small_plan({"coding={scheme='plain',field=2,packets=[30,30,19]}"});
  const PacketEncoder encoder(plan, {1}, Oversize::kShed);
  std::set<std::uint32_t> counts;
  for (std::uint32_t segment = 0; segment < 20; ++segment) {
    const SentSegment sent = encoder.encode_segment(segment, zeros_for(plan, segment));
    EXPECT_EQ(layers_decoded(encoder, sent), sent.layers_sent);
    counts.insert(sent.layers_sent);
  }
  EXPECT_THAT(counts, ElementsAre(2, 3));
}

TEST(PacketEncoder, ShedsAForeseenPeakUnasked) {
  const TemporaryDirectory directory;
  std::string table = "layer1,layer2,layer3\n";
  for (int segment = 0; segment < 1000; ++segment)
    table += segment == 7   ? "600,1200,9000\n"
             : segment == 9 ? "9100,1200,1800\n"
                            : "600,1200,1800\n";
  write_file(directory / "sizes.csv", table);
  const BroadcastPlan plan =
      small_plan({"shed_peaks=true",
                  "video.layer_kbps=", "video.sizes=" + (directory / "sizes.csv").string()});
  ASSERT_TRUE(plan.keeps_promises());
  EXPECT_GT(plan.peak_budget(), plan.budget());

  const PacketEncoder encoder(plan, {1});
  for (const std::uint32_t segment : {6, 7, 9, 1007}) {
    const SentSegment sent = encoder.encode_segment(segment, zeros_for(plan, segment));
    EXPECT_EQ(sent.layers_sent, segment == 6 ? 3 : segment == 9 ? 0 : 2);
    EXPECT_EQ(layers_decoded(encoder, sent), sent.layers_sent);
    EXPECT_EQ(sent.packets,
              PacketEncoder(plan, {1}, Oversize::kShed).encode(segment, zeros_for(plan, segment)));
  }
  std::vector<Bytes> unforeseen = zeros_for(plan, 7);
  unforeseen[2].push_back(0);
  EXPECT_THROW(encoder.encode(7, unforeseen), BudgetTooSmall);
}

TEST(PacketEncoder, SendsLayersOfAnySizeWholeOrRefusesThem) {
  Random random(Stream::kLayerSizes, {1});
  for (const BroadcastPlan& plan :
       {small_plan(), small_plan({"coding.packets=[12,20,30]"}), small_plan({}, kTwoModes),
        small_plan({"coding.mode=['robust','fast','fast']"}, kTwoModes)}) {
    SmallBroadcast broadcast(plan, 0);
    for (std::uint32_t segment = 0; segment < 12; ++segment) {
      std::vector<Bytes> layers;
      for (const std::uint32_t most : {300, 1200, 8000}) {
        layers.push_back(random_bytes(random.below(4) == 0 ? 0 : random.below(most), segment));
      }
      layers[0].push_back(1);
      try {
        broadcast.add(segment, layers);
      } catch (const BudgetTooSmall&) {
        EXPECT_GT(layers[2].size(), plan.layer_bytes(0)[2]);
      }
    }
    PacketDecoder decoder(broadcast.encoder.announcement());
    EXPECT_EQ(receive_all(decoder, broadcast.datagrams), broadcast.sent);
  }
}

TEST(PacketEncoder, SaysWhichModeEachPacketTakes) {
  const BroadcastPlan plan = small_plan({"coding.mode=['robust','fast','fast']"}, kTwoModes);
  for (const TimedPacket& packet : PacketEncoder(plan, {1}).encode(0, zeros_for(plan, 0))) {
    EXPECT_EQ(packet.mode, packet.layer == 1 ? 0 : 1);
    // The layers have 16, 13 and 19 packets, so each has two bytes of the trailer.
    EXPECT_EQ(packet.bytes.size(), 16 + (packet.layer == 1 ? 40 : 100) + 2 + 64);
  }
}

TEST(PacketEncoder, GivesNoSlotsToAnOptionalLayerThatDoesNotFit) {
  const BroadcastPlan plan(Path(LAYERCAST_EXAMPLES) / "measured-venue/venue.toml", {"budget=350"});
  SmallBroadcast broadcast(plan, 12);
  PacketDecoder decoder(broadcast.encoder.announcement());
  std::set<std::pair<std::uint32_t, std::uint32_t>> decoded;
  for (const DecodedLayer& layer : receive_all(decoder, broadcast.datagrams))
    decoded.emplace(layer.segment, layer.layer);
  EXPECT_LT(decoded.size(), broadcast.sent.size());
  for (std::uint32_t segment = 0; segment < 12; ++segment) {
    for (const TimedPacket& packet : broadcast.encoder.encode(segment, zeros_for(plan, segment)))
      ASSERT_TRUE(decoded.contains({segment, packet.layer})) << segment;
  }
}

TEST(PacketEncoder, EncodesEverySegmentOfAPlanThatKeepsItsPromises) {
  for (const auto& [segments, sheds] : {std::pair("segments=5", "shed_peaks=true"),
                                        {"segments=150", "shed_peaks=true"},
                                        {"segments=150", "shed_peaks=false"}}) {
    std::vector<std::string> settings{"video.variation=0.2", segments, sheds};
    settings.push_back("budget=" + std::to_string(small_plan(settings).min_budget().value()));
    const BroadcastPlan plan = small_plan(settings);
    ASSERT_TRUE(plan.keeps_promises());
    const PacketEncoder encoder(plan, {1});
    for (std::uint32_t segment = 0; segment < 150; ++segment)
      EXPECT_NO_THROW(encoder.encode(segment, zeros_for(plan, segment))) << segment;
  }
}

TEST(PacketEncoder, GivesRightTimesOrThrowsUpToTheLastNumber) {
  // Nanoseconds run out first with long segments, and numbers with short ones.
  for (const auto& [seconds, fits, too_late] : {std::tuple{6, 1'537'228'600U, 1'800'000'000U},
                                                std::tuple{1, 4'294'967'200U, 4'294'967'295U}}) {
    const BroadcastPlan plan =
        small_plan({"segment_ms=" + std::to_string(1000 * seconds), "budget=600", "spread_ms=750"});
    const PacketEncoder encoder(plan, {1});
    const std::vector<Bytes> layers = zeros_for(plan, 0);
    std::uint32_t segment = fits;
    try {
      for (; segment < fits + 95; ++segment) {
        const std::vector<TimedPacket> packets = encoder.encode(segment, layers);
        ASSERT_EQ(plan.start(segment), 1s * seconds * segment);
        ASSERT_GE(packets.front().air_time, plan.start(segment));
        ASSERT_GT(packets.back().air_time, plan.start(segment + 1));
        ASSERT_LT(packets.back().air_time, plan.deadline(segment));
      }
    } catch (const std::out_of_range&) {
      EXPECT_GT(segment, fits + 50);
    }
    EXPECT_THROW(encoder.encode(too_late, layers), std::out_of_range);
    EXPECT_THROW(plan.deadline(too_late), std::out_of_range);
    EXPECT_THROW(plan.start(too_late), std::out_of_range);
  }
}

TEST(PacketEncoder, RefusesMistakes) {
  const BroadcastPlan plan = small_plan();
  EXPECT_THROW(PacketEncoder(plan, {}), std::invalid_argument);
  const PacketEncoder encoder(plan, {1});
  EXPECT_THROW(encoder.encode(0, std::vector<Bytes>(2)), std::invalid_argument);
  EXPECT_THROW(encoder.encode(0, std::vector<Bytes>(3, Bytes(2'000'000))), std::invalid_argument);
}

}  // namespace
}  // namespace layercast
