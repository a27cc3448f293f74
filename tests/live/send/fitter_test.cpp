#include "live/send/fitter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/planner/report/peaks.h"
#include "layercast/decoder.h"
#include "live/three_renditions.h"
#include "support/made_up_segment.h"

namespace layercast {
namespace {

using testing::ElementsAre;

class Fitting : public testing::Test {
 protected:
  // Also checks that each rendition that is sent comes out whole, with only zeros after it.
  FittedSegment fit(const RenditionSizes& sizes) {
    std::vector<Bytes> renditions;
    for (const std::uint32_t size : sizes) renditions.push_back(random_bytes(size, size));
    FittedSegment fitted = fitter.fit(7, renditions);
    for (std::uint32_t index = 0; index < sizes.size(); ++index) {
      PacketDecoder decoder(fitter.encoder().announcement());
      Bytes decoded;
      for (const TimedPacket& packet : fitted.sent.packets) {
        if (packet.layer != index + 1) continue;
        for (DecodedLayer& layer : decoder.receive(fitter.encoder().sign(packet.bytes)))
          decoded = std::move(layer.bytes);
      }
      EXPECT_EQ(decoded.size() >= std::max(sizes[index], 1U), fitted.sent.is_sent[index]);
      renditions[index].resize(decoded.size());
      EXPECT_EQ(decoded, renditions[index]);
    }
    return fitted;
  }

  void plan(const std::vector<std::string>& settings) {
    fitter = Fitter(std::make_shared<BroadcastPlan::State>(three_renditions(settings)), {1});
  }

  Fitter fitter{std::make_shared<BroadcastPlan::State>(three_renditions()), {1}};
};

TEST_F(Fitting, SendsSmallerRenditionsAsTheScenariosOwn) {
  const SentSegment planned = fit({1000, 2000, 4000}).sent;
  const SentSegment smaller = fit({1, 1999, 700}).sent;
  EXPECT_THAT(smaller.is_sent, ElementsAre(true, true, true));
  EXPECT_TRUE(std::ranges::equal(planned.packets, smaller.packets, {}, &TimedPacket::layer,
                                 &TimedPacket::layer));
}

TEST_F(Fitting, LetsOneRenditionUseWhatAnotherLeaves) {
  EXPECT_THAT(fit({2200, 2000, 1000}).sent.is_sent, ElementsAre(true, true, true));
}

TEST_F(Fitting, DropsFromTheTopAndNeverTheLowest) {
  EXPECT_THAT(fit({1000, 2000, 9000}).sent.is_sent, ElementsAre(true, true, false));
  EXPECT_THAT(fit({3000, 2000, 4000}).sent.is_sent, ElementsAre(true, true, false));
  EXPECT_THAT(fit({1000, 2000, 2'000'000}).sent.is_sent, ElementsAre(true, true, false));
  const FittedSegment lowest = fit({1000, 11000, 100});
  EXPECT_THAT(lowest.sent.is_sent, ElementsAre(true, false, false));
  EXPECT_TRUE(lowest.keeps_promises);
  EXPECT_THAT(fit({1000, 2000, 4000}).sent.is_sent, ElementsAre(true, true, true));
}

TEST_F(Fitting, SaysWhenTheLowestAloneBreaksItsPromise) {
  const FittedSegment weak = fit({11000, 2000, 4000});
  EXPECT_THAT(weak.sent.is_sent, ElementsAre(true, false, false));
  EXPECT_FALSE(weak.keeps_promises);
  const FittedSegment hopeless = fit({20000, 2000, 4000});
  EXPECT_TRUE(hopeless.sent.packets.empty());
  EXPECT_FALSE(hopeless.keeps_promises);
}

TEST_F(Fitting, SendsAllThatIsWithinThePrintedHeadroom) {
  const auto state = std::make_shared<BroadcastPlan::State>(
      three_renditions({"group.near.loss=[0.01, 0.1]", "group.middle.target_layer=0"}));
  ASSERT_TRUE(state->assessment.feasible);
  fitter = Fitter(state, {1});
  const double headroom = video_headroom(state->planner).value();
  RenditionSizes sizes{1000, 2000, 4000};
  for (std::uint32_t& size : sizes) size = static_cast<std::uint32_t>(size * headroom);
  const FittedSegment fitted = fit(sizes);
  EXPECT_THAT(fitted.sent.is_sent, ElementsAre(true, testing::_, true));
  EXPECT_FALSE(fitted.keeps_promises);
}

TEST_F(Fitting, SendsALowestThatFillsEverySlot) {
  EXPECT_THAT(fit({12900, 2000, 4000}).sent.is_sent, ElementsAre(true, false, false));
}

TEST_F(Fitting, TheBestEffortChangesNothingWhereThePlanKeepsItsPromises) {
  LoadedScenario loaded = three_renditions();
  loaded.scenario.best_effort = true;
  fitter = Fitter(std::make_shared<BroadcastPlan::State>(loaded), {1});
  EXPECT_TRUE(fit({2200, 2000, 1000}).keeps_promises);
  EXPECT_THAT(fit({3000, 2000, 4000}).sent.is_sent, ElementsAre(true, true, false));
  EXPECT_FALSE(fit({11000, 2000, 4000}).keeps_promises);
  EXPECT_FALSE(fit({20000, 2000, 4000}).keeps_promises);
}

TEST_F(Fitting, APlanThatWasInsistedOnKeepsNoPromise) {
  plan({"coding.packets=[11, 21, 41]"});
  const FittedSegment fitted = fit({1000, 2000, 4000});
  EXPECT_THAT(fitted.sent.is_sent, ElementsAre(true, true, true));
  EXPECT_FALSE(fitted.keeps_promises);
}

TEST_F(Fitting, PadsToNoPeakThatThePlanSheds) {
  const TemporaryDirectory directory;
  std::string sizes = "layer1,layer2,layer3\n1500,2500,14000\n";
  for (int row = 1; row < 600; ++row) sizes += "1000,2000,4000\n";
  write_file(directory / "sizes.csv", sizes);
  write_file(directory / "peak.toml", R"(
    packet_bytes = 100
    budget = 130
    shed_peaks = true
    video = { sizes = "sizes.csv", renditions = true }
    group = [{ name = "near", phones = 10, target_layer = 3, loss = 0.02 },
             { name = "far", phones = 10, target_layer = 1, loss = 0.35 }]
  )");
  fitter = Fitter(
      std::make_shared<BroadcastPlan::State>(load_scenario({.file = directory / "peak.toml"})),
      {1});
  const FittedSegment fitted = fit({1010, 1500, 3000});
  EXPECT_TRUE(fitted.sent.is_sent[0] && fitted.sent.is_sent[2]);
  EXPECT_TRUE(fitted.keeps_promises);
}

TEST_F(Fitting, SendsTheRestWhenAnEncoderIsAway) {
  EXPECT_THAT(fit({0, 2000, 4000}).sent.is_sent, ElementsAre(false, true, true));
  EXPECT_THAT(fit({1000, 0, 4000}).sent.is_sent, ElementsAre(true, false, true));
  EXPECT_THAT(fit({0, 2000, 0}).sent.is_sent, ElementsAre(false, true, false));
}

}  // namespace
}  // namespace layercast
