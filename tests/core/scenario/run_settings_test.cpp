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
                     .settings = {"air={period_ms=80,on_ms=20.1}", "video.variation=0.1",
                                  "coding={scheme='plain',field=2,density=0.3,packets=500}",
                                  "group.pitch-side.burst_packets=3.3",
                                  "group.lower-bowl.gilbert_elliott={p=0.01,r=0.3,loss_bad=0.9}",
                                  "group.upper-tier.corrupt=1e-7", "group.*.coverage=0.95",
                                  "fault=[{action='pause',node='host-2',at_s=1.5,for_s=2}]"},
                     .assume_independent = true})
          .scenario;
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
  EXPECT_EQ(read.scenario.seed, ~std::uint64_t{1});
  EXPECT_TRUE(read.scenario.assume_independent);
  EXPECT_EQ(read.scenario.air->on_ms, 20.1);
  EXPECT_EQ(read.scenario.coding.field, Field::kBinary);
  EXPECT_EQ(read.scenario.faults.at(0).kind, FaultKind::kPause);
  EXPECT_EQ(read.scenario.groups[3].first_phone, 37000);
  const auto& replay = std::get<TraceReplay>(read.scenario.groups[3].loss.process);
  EXPECT_THAT(std::vector(replay.spots.front()->lost().begin(), replay.spots.front()->lost().end()),
              testing::ElementsAre(1, 0, 0, 1, 1, 0, 1));
  EXPECT_EQ(replay.interval_ms, 1.0 / 3);
}

TEST(RunSettings, NameTheVideoFilesWithoutOpeningThem) {
  RunSettings settings = elaborate_settings();
  settings.scenario.video = {.sizes = {{1, 2, 3, 4}, {5, 0, 7, 8}},
                             .files = "/no/{segment}-{layer}"};
  const Video video = parse_run_settings(serialize(settings)).scenario.video;
  EXPECT_EQ(video.files, settings.scenario.video.files);
  EXPECT_EQ(video.sizes, settings.scenario.video.sizes);
}

TEST(RunSettings, ThatAreCutShortInvalidOrNewerAreRefused) {
  const std::string text = serialize(elaborate_settings());
  EXPECT_THROW(parse_run_settings(text.substr(0, text.size() - 1)), BadInput);
  EXPECT_THAT([&] { parse_run_settings(changed(text, "\"budget\":2500", "\"budget\":0")); },
              ThrowsMessage<BadInput>(HasSubstr("scenario.budget")));
  EXPECT_THAT([&] { parse_run_settings(changed(text, "\"format\":1", "\"format\":2")); },
              ThrowsMessage<BadInput>(HasSubstr("format")));
}

}  // namespace
}  // namespace layercast
