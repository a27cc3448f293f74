#include <gmock/gmock.h>

#include "core/scenario/load_fixture.h"
#include "core/scenario/run_settings.h"

namespace layercast {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string kModes =
    "mode=[{name='qpsk',packet_bytes=400},{name='64qam-0.7',packet_bytes=1100}]";
const std::string kTwoGroups = kStart + R"(loss = 0.2
burst_ms = 40
[[group]]
name = "concourse"
phones = 10
target_layer = 1
loss = 0.3
)";

TEST_F(Load, TheSpreadIsThePlannersChoiceOrEndsBeforeTheDeadline) {
  EXPECT_EQ(with({}).spread_ms, std::nullopt);
  EXPECT_EQ(with({"spread_ms=950"}).spread_ms, 950);
  EXPECT_THAT(refusal_of({"spread_ms=951"}), HasSubstr("spread_ms: may be at most 950"));
  EXPECT_THAT(refusal_of({"deadline_ms=102", "spread_ms=77"}), HasSubstr("may be at most 76"));
  EXPECT_THAT(refusal_of({"spread_edge=5"}), HasSubstr("spread_edge: unknown key"));
}

TEST_F(Load, AModeThatAGroupDoesNotNameAddsNoLoss) {
  const Scenario scenario =
      with({kModes, "group.*.mode_loss.64qam-0.7=[0.3,0.9]", "coding.mode=64qam-0.7"});
  EXPECT_EQ(scenario.packet_bytes, 1100);
  EXPECT_THAT(scenario.coding.modes, ElementsAre(1, 1));
  EXPECT_EQ(scenario.groups[0].loss.modes.at(0).extra.ends().worst, 0);
  EXPECT_EQ(scenario.groups[0].loss.modes.at(1).extra.ends().best, 0.3);
}

TEST_F(Load, MistakesInModesAreNamed) {
  std::string seventeen = "mode=[";
  for (int mode = 0; mode < 17; ++mode)
    seventeen += "{name='" + std::to_string(mode) + "',packet_bytes=9},";
  EXPECT_THAT(refusal_of({seventeen + "]"}), HasSubstr("has 17 items, and the limit is 16"));
  EXPECT_THAT(refusal_of({kModes, "mode.qpsk.name=64qam-0.7"}),
              HasSubstr("an earlier mode has this name"));
  EXPECT_THAT(refusal_of({kModes, "packet_bytes=400"}), HasSubstr("conflicts with [[mode]]"));
  EXPECT_THAT(refusal_of({kModes, "coding.mode=qspk"}), HasSubstr("did you mean qpsk?"));
  EXPECT_THAT(refusal_of({kModes, "group.*.mode_loss.bpsk=0.1"}), HasSubstr("bpsk: unknown mode"));
  EXPECT_THAT(refusal_of({"coding.mode=qpsk"}), HasSubstr("has no [[mode]]"));
  EXPECT_THAT(refusal_of({kModes, "video.layer_packets=[9,9]"}), HasSubstr("give layer_kbps"));
}

TEST_F(Load, AGroupMayHaveATraceForEachMode) {
  save("slow.txt", "0001");
  save("fast.txt", "0111");
  const auto trace = [](const std::string& mode, const std::string& file) {
    return "group.*.mode_trace." + mode + "={file='" + file +
           "',format='1-is-lost',interval_ms=10}";
  };
  const std::vector<std::string> both{kModes, trace("qpsk", "slow.txt"),
                                      trace("64qam-0.7", "fast.txt")};
  const Scenario stored =
      parse_run_settings(serialize({.scenario = load(kStart, both).scenario})).scenario;
  EXPECT_EQ(loss_range(in_mode(stored.groups[0].loss, 0)).worst, 0.25);
  EXPECT_EQ(loss_range(in_mode(stored.groups[0].loss, 1)).worst, 0.75);
  EXPECT_EQ(loss_range(in_mode(with({kModes, both[2]}).groups[0].loss, 0)).worst, 0.2);
  EXPECT_THAT(refusal(kStart, {kModes, both[1]}), HasSubstr("mode_trace.64qam-0.7: is missing"));
  EXPECT_THAT(refusal_of(both), HasSubstr("loss: has no effect"));
}

TEST_F(Load, AnEventStrikesOneGroupAListOrAll) {
  const std::string text = kTwoGroups + "[[event]]\nat_s = 5\nfor_s = 9\ngroup = '*'\nloss = 0.2\n";
  const auto struck = [&](const std::string& groups) {
    return load(text, {"event.1.group=" + groups}).scenario.events.at(0).groups;
  };
  EXPECT_THAT(struck("*"), ElementsAre(0, 1));
  EXPECT_THAT(struck("concourse"), ElementsAre(1));
  EXPECT_THAT(struck("['concourse','tribüne.nord','concourse']"), ElementsAre(0, 1));
  EXPECT_THAT(refusal(text, {"event.1.group=concurse"}), HasSubstr("did you mean concourse?"));
  EXPECT_THAT(refusal(text, {"event.1.loss="}), HasSubstr("event.1: needs loss"));
  EXPECT_THAT(load(text, {"event.1.at_s=2700"}).notes,
              Contains(HasSubstr("too early for 1 event")));
  EXPECT_TRUE(as_assumed(load(text).scenario).events.empty());
}

TEST_F(Load, AFrozenPlannerSeesEveryChangeButThoseToChannels) {
  save("venue.toml", kTwoGroups);
  ScenarioRequest request{.file = directory_ / "venue.toml",
                          .settings = {"budget=700", "shared_fades={loss=0.01,burst_ms=400}"},
                          .freeze = true,
                          .varied = {"group.*.loss=0.5"}};
  const Scenario scenario = load_scenario(request).scenario;
  EXPECT_EQ(std::get<TimedBursts>(scenario.groups[0].loss.process).loss.worst, 0.5);
  EXPECT_TRUE(scenario.groups[1].loss.cell_fades);
  const Scenario seen = as_assumed(scenario);
  EXPECT_EQ(seen.budget, 700);
  EXPECT_EQ(std::get<TimedBursts>(seen.groups[0].loss.process).loss.worst, 0.2);
  EXPECT_FALSE(seen.groups[1].loss.cell_fades);

  request.assume_independent = true;
  const LossProcess both = as_assumed(load_scenario(request).scenario).groups[0].loss.process;
  EXPECT_EQ(std::get<IndependentLoss>(both).loss.worst, 0.2);
}

}  // namespace
}  // namespace layercast
