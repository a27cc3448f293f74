#include <gmock/gmock.h>

#include "core/scenario/load_fixture.h"
#include "core/scenario/run_settings.h"
#include "core/scenario/source.h"

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string kTwoCameras = R"(budget = 500
[[stream]]
name = "main"
layer_kbps = [80, 240]
[[stream]]
name = "goal"
layer_kbps = [40, 80, 160]
renditions = true
[[group]]
name = "bowl"
phones = 1000
watches = { main = 0.8, goal = 0.2 }
target_layer = { main = 2, goal = 3 }
loss = 0.1
[[group]]
name = "bar"
phones = 10
watches = "goal"
target_layer = 1
loss = 0.3
[[event]]
at_s = 1
for_s = 1
group = "bowl"
loss = 0.1
)";

TEST_F(Load, AGroupHasARowForEachStreamThatItWatches) {
  const Scenario given = load(kTwoCameras).scenario;
  for (const Scenario& scenario :
       {given, parse_run_settings(serialize(RunSettings{.scenario = given})).scenario}) {
    std::vector<std::tuple<std::string, int, int, int>> rows;
    for (const Group& group : scenario.groups)
      rows.emplace_back(group.name, group.phones, scenario.target_in_plan(group),
                        scenario.place_of(rows.size()));
    EXPECT_EQ(rows, (decltype(rows){
                        {"bowl/main", 800, 2, 0}, {"bowl/goal", 200, 5, 0}, {"bar", 10, 3, 2}}));
    EXPECT_THAT(scenario.events.front().groups, ElementsAre(0, 1));
    EXPECT_THAT(layer_sizes(scenario, 0), ElementsAre(10'000, 20'000, 5000, 10'000, 20'000));
    EXPECT_THAT(scenario.layer_kbps(), ElementsAre(80, 240, 40, 80, 160));
    EXPECT_EQ(video_kbps(scenario), 400);
  }
}

TEST_F(Load, EachStreamRepeatsItsOwnRows) {
  save("two.csv", "layer1,layer2\n100,200\n101,201\n");
  save("three.csv", "layer1,layer2,layer3\n300,400,500\n350,470,510\n320,420,590\n");
  std::vector<std::string> settings{"stream.main.sizes=two.csv", "stream.goal.sizes=three.csv"};
  EXPECT_EQ(load(kTwoCameras, settings).scenario.segments, 2);
  settings.emplace_back("segments=7");
  EXPECT_THAT(layer_sizes(load(kTwoCameras, settings).scenario, 5),
              ElementsAre(101, 201, 320, 420, 590));
}

TEST_F(Load, OneStreamMayHaveFilesBesideAnotherThatVaries) {
  for (const char* name : {"0-1", "0-2", "0-3"}) save(name, name);
  const Scenario pinned = with_video_pinned(
      load(kTwoCameras, {"stream.goal.files={segment}-{layer}", "stream.main.variation=0.5"})
          .scenario);
  const Scenario stored = parse_run_settings(serialize(RunSettings{.scenario = pinned})).scenario;
  EXPECT_EQ(read_layers(stored, 0), read_layers(pinned, 0));
  EXPECT_EQ(as_text(read_layers(stored, 0)[3]), "0-2");
  save("0-2", "bad");
  EXPECT_THROW(read_layers(stored, 0), BadInput);
}

TEST_F(Load, RefusesStreamsThatDoNotAddUp) {
  for (const auto& [setting, cause] : std::vector<std::pair<std::string, std::string>>{
           {"video.layer_kbps=[1]", "conflicts with [[stream]]"},
           {"stream.goal.name=main", "an earlier stream"},
           {"stream.goal.capped=true", "the same in every stream"},
           {"stream.main.layer_packets=[1,1,1,1,1,1,1,1,1,1,1,1,1,1]", "16 layers in all"},
           {"group.bowl.watches.main=0.5", "must add up to 1"},
           {"group.bowl.watches.gaol=0.1", "goal"},
           {"group.bar.watches=", "group.bar.watches"},
           {"group.bowl.target_layer=3", "group.bowl.target_layer"},
           {"group.bowl.target_layer.goal=", "target_layer.goal"},
           {"group.bowl.phones=1", "group.bowl.phones"},
           {"group.bar.name=bowl/goal", "an earlier group"},
           {"group.bar.name=bowl", "an earlier group"}}) {
    EXPECT_THAT(refusal(kTwoCameras, {setting}), HasSubstr(cause)) << setting;
  }
  EXPECT_THAT(refusal_of({"group.*.watches=main"}), HasSubstr("has no [[stream]]"));
}

}  // namespace
}  // namespace layercast
