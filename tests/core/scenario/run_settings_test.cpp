#include "core/scenario/run_settings.h"

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "core/scenario/load.h"

namespace layercast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

RunSettings elaborate_settings() {
  RunSettings settings{.id = ~RunId{0}, .serial = 7, .hosts = 3, .receivers_per_host = 2};
  settings.planner_hint = "a \"hint\"";
  settings.scenario =
      load_scenario({.file = LAYERCAST_EXAMPLES "/kestrel-arena.toml",
                     .seed = ~std::uint64_t{1},
                     .settings = {"air={period_ms=62.5,on_ms=20.1}", "video.variation=0.1",
                                  "coding={scheme='plain',field=2,density=0.3,packets=500}",
                                  "group.pitch-side.burst_packets=3.3",
                                  "group.lower-bowl.gilbert_elliott={p=0.01,r=0.3,loss_bad=0.9}",
                                  "group.upper-tier.corrupt=1e-7", "group.*.coverage=0.95",
                                  "fault=[{action='pause',node='host-2',at_s=1.5,for_s=2}]"},
                     .assume_independent = true})
          .scenario;
  settings.scenario.extra_head_start = std::chrono::milliseconds(750);
  const std::vector<std::uint8_t> lost{1, 0, 0, 1, 1, 0, 1};
  settings.scenario.groups.back().loss = {
      TraceReplay{{std::make_shared<LossTrace>(lost)}, 1.0 / 3}};
  return settings;
}

std::string changed(std::string text, std::string_view from, std::string_view to) {
  return text.replace(text.find(from), from.size(), to);
}

TEST(RunSettings, SurviveTheRoundTripExactly) {
  const std::string text = serialize(elaborate_settings());
  const RunSettings read = parse_run_settings(text);
  EXPECT_EQ(serialize(read), text);
  EXPECT_EQ(read.id, ~RunId{0});
  EXPECT_EQ(read.scenario.extra_head_start, std::chrono::milliseconds(750));
  EXPECT_EQ(read.scenario.seed, ~std::uint64_t{1});
  EXPECT_EQ(read.scenario.assumption, Assumption::kIndependent);
  EXPECT_EQ(read.scenario.air->on_ms, 20.1);
  EXPECT_EQ(read.scenario.coding.field, Field::kBinary);
  EXPECT_EQ(read.scenario.faults.at(0).kind, FaultKind::kPause);
  EXPECT_EQ(read.scenario.groups[3].first_phone, 37000);
  const auto& replay = std::get<TraceReplay>(read.scenario.groups[3].loss.process);
  EXPECT_THAT(std::vector(replay.spots.front()->lost().begin(), replay.spots.front()->lost().end()),
              testing::ElementsAre(1, 0, 0, 1, 1, 0, 1));
  EXPECT_EQ(replay.interval_ms, 1.0 / 3);
}

TEST(RunSettings, KeepModesEventsSharedFadesAndWhatThePlannerAssumed) {
  RunSettings settings;
  settings.scenario =
      load_scenario(
          {.file = LAYERCAST_EXAMPLES "/kestrel-arena.toml",
           .settings = {"packet_bytes=", "spread_ms=500", "protect=group",
                        "video.layering_overhead=0.1",
                        "mode=[{name='slow',packet_bytes=400},{name='fast',packet_bytes=900}]",
                        "coding.mode=['slow','slow','fast','fast']",
                        "shared_fades={loss=0.01,burst_ms=400}",
                        "group.concourse.shared_fades={loss=0.05,burst_ms=300}",
                        "group.concourse.mode_loss.fast=[0.3,0.9]",
                        "event={at_s=1,for_s=2,group='concourse'}",
                        "event.gilbert_elliott={p=0.1,r=0.2,step_ms=10}"},
           .freeze = true})
          .scenario;
  settings.scenario.spread_edge = 12;
  const std::string text = serialize(settings);
  EXPECT_EQ(serialize(parse_run_settings(text)), text);

  const Scenario read = parse_run_settings(text).scenario;
  EXPECT_EQ(read.spread(), (Spread{500, 12}));
  EXPECT_EQ(read.protect, Protect::kGroup);
  EXPECT_EQ(read.video.layering_overhead, 0.1);
  EXPECT_EQ(read.packet_bytes, 900);
  EXPECT_THAT(read.coding.modes, testing::ElementsAre(0, 0, 1, 1));
  EXPECT_FALSE(read.channel_restarts);
  EXPECT_THAT(read.events.at(0).groups, testing::ElementsAre(3));
  EXPECT_EQ(std::get<GilbertElliott>(read.events[0].loss.process).step_ms, 10);
  const Group& concourse = read.groups[3];
  EXPECT_EQ(concourse.loss.cell_fades->burst_ms, 400);
  EXPECT_EQ(concourse.loss.group_fades->burst_ms, 300);
  EXPECT_EQ(concourse.loss.modes.at(1).extra.ends().worst, 0.9);
  EXPECT_FALSE(concourse.assumed.value().cell_fades);
}

TEST(RunSettings, OfFormatOneHaveNoSpreadAndAChannelThatRestarts) {
  const RunSettings settings = parse_run_settings(R"({
      "format":1,"id":1,"serial":1,"simulated":true,"hosts":1,"receivers_per_host":1,
      "planner_hint":"","assume_independent":true,"best_effort":false,
      "scenario":{"budget":90,"video":{"sizes":[[900]]},"group":[{"name":"a","phones":1,
        "target_layer":1,"trace":{"packets":8,"lost":"90","interval_ms":10}}]}})");
  for (const RunSettings& read : {settings, parse_run_settings(serialize(settings))}) {
    EXPECT_EQ(read.scenario.spread_ms, 0);
    EXPECT_TRUE(read.scenario.channel_restarts);
    const LossProcess assumed = as_assumed(read.scenario).groups[0].loss.process;
    EXPECT_EQ(std::get<IndependentLoss>(assumed).loss.worst, 0.25);
  }
}

TEST(RunSettings, ShedPeaksIfTheyWereStoredBeforeThatWasAChoice) {
  const std::string text = serialize(elaborate_settings());
  EXPECT_FALSE(parse_run_settings(text).scenario.shed_peaks);
  const std::string older =
      changed(changed(text, "\"shed_peaks\":false,", ""), "\"format\":7", "\"format\":2");
  EXPECT_TRUE(parse_run_settings(older).scenario.shed_peaks);
  EXPECT_TRUE(parse_run_settings(serialize(parse_run_settings(older))).scenario.shed_peaks);
}

TEST(RunSettings, KeepTheirDealUnlessItCannotBeOne) {
  RunSettings settings = elaborate_settings();
  settings.hosts = 4;
  settings.deal = std::make_shared<const Deal>(std::vector<std::uint32_t>{0, 7, 0, 2});
  settings.left_out = {0, 2};
  const std::string text = serialize(settings);
  const RunSettings read = parse_run_settings(text);
  EXPECT_EQ(read.deal->cards(), settings.deal->cards());
  EXPECT_EQ(read.left_out, settings.left_out);
  for (const char* cards : {"[0,0,0,0]", "[0,7,0]", "[0,7,0,2,1]", "[1,7,0,2]"}) {
    EXPECT_THROW(parse_run_settings(changed(text, "[0,7,0,2]", cards)), BadInput) << cards;
  }
  for (const char* hosts : {"t\":[2,0]", "t\":[0,0]", "t\":[0,4]"}) {
    EXPECT_THROW(parse_run_settings(changed(text, "t\":[0,2]", hosts)), BadInput) << hosts;
  }
}

TEST(RunSettings, SayForEveryHostHowManyShareItsCores) {
  RunSettings settings = elaborate_settings();
  settings.hosts = 4;
  settings.sharing = {3, 1, 3, 3};
  const std::string text = serialize(settings);
  EXPECT_EQ(parse_run_settings(text).sharing, settings.sharing);
  for (const char* sharing : {"[3,1,3]", "[3,0,3,3]", "[3,5,3,3]"}) {
    EXPECT_THROW(parse_run_settings(changed(text, "[3,1,3,3]", sharing)), BadInput) << sharing;
  }
}

TEST(RunSettings, GiveAHostThatWasNotTimedTheLargestRoom) {
  RunSettings settings = elaborate_settings();
  settings.hosts = 3;
  settings.deal = std::make_shared<const Deal>(std::vector{1U, 0U, 0U});
  settings.left_out = {2};
  settings.rooms = {{700, 0.9375, Duration(12'345)}, {}, {}};
  const std::string text = serialize(settings);
  const RunSettings read = parse_run_settings(text);
  EXPECT_EQ(read.rooms, settings.rooms);
  EXPECT_EQ(read.room_of(1), HostRoom());
  EXPECT_EQ(read.room_of(2), settings.rooms[0]);
  EXPECT_EQ(read.room_of(3), settings.rooms[0]);
  EXPECT_THROW(parse_run_settings(changed(text, "0.9375", "-1")), BadInput);
}

TEST(RunSettings, NameTheVideoFilesWithoutOpeningThem) {
  RunSettings settings = elaborate_settings();
  settings.scenario.video = {.sizes = {{1, 2, 3, 4}, {5, 0, 7, 8}},
                             .streams = {{.files = "/no/{segment}-{layer}"}}};
  const Video video = parse_run_settings(serialize(settings)).scenario.video;
  EXPECT_EQ(video.streams[0].files, settings.scenario.video.streams[0].files);
  EXPECT_EQ(video.sizes, settings.scenario.video.sizes);
}

TEST(RunSettings, ThatAreCutShortInvalidOrNewerAreRefused) {
  const std::string text = serialize(elaborate_settings());
  EXPECT_THROW(parse_run_settings(text.substr(0, text.size() - 1)), BadInput);
  EXPECT_THAT([&] { parse_run_settings(changed(text, "\"budget\":2500", "\"budget\":0")); },
              ThrowsMessage<BadInput>(HasSubstr("scenario.budget")));
  EXPECT_THAT([&] { parse_run_settings(changed(text, "\"format\":7", "\"format\":8")); },
              ThrowsMessage<BadInput>(HasSubstr("format")));
}

TEST(RunSettings, KeepTheRoundingOfEventsThatTheyWereStoredWith) {
  const std::string text = serialize(elaborate_settings());
  EXPECT_FALSE(parse_run_settings(text).scenario.unrounded_events);
  const RunSettings older = parse_run_settings(
      changed(changed(text, ",\"unrounded_events\":false", ""), "\"format\":7", "\"format\":2"));
  EXPECT_TRUE(older.scenario.unrounded_events);
  EXPECT_TRUE(parse_run_settings(serialize(older)).scenario.unrounded_events);
}

}  // namespace
}  // namespace layercast
