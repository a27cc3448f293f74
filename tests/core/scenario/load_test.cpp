#include "core/scenario/load.h"

#include <gmock/gmock.h>

#include <fstream>

#include "core/base/error.h"
#include "core/scenario/load_fixture.h"
#include "core/scenario/run_settings.h"
#include "core/scenario/source.h"

namespace layercast {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(Load, OnlyTheBudgetTheVideoAndTheGroupsAreRequired) {
  const auto [scenario, notes] = load(kStart + "loss = 0.2");
  EXPECT_EQ(scenario.name, "venue");
  EXPECT_EQ(scenario.segments, 30);
  EXPECT_EQ(scenario.plan_for, 0.995);
  EXPECT_THAT(scenario.video.sizes, ElementsAre(ElementsAre(37'500, 87'500)));
  EXPECT_EQ(std::get<IndependentLoss>(scenario.groups[0].loss.process).loss.worst, 0.2);
  EXPECT_THAT(notes, IsEmpty());
}

TEST_F(Load, AFileSavedOnWindowsReadsTheSame) {
  std::string text = "\xef\xbb\xbf";
  for (const char letter : kStart + "loss = 0.2\n")
    text += letter == '\n' ? "\r\n" : std::string{letter};
  EXPECT_EQ(load(text).scenario.groups[0].name, "tribüne.nord");
  EXPECT_THAT(refusal("name = \"caf\xe9\"\n"), HasSubstr("save it as UTF-8"));
}

TEST_F(Load, AMistakeIsRefusedWithItsKeyLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"loss = 20", "line 9: group.tribüne.nord.loss: must be a number from 0 to 1, not 20"},
      {"loss = nan", "line 9: group.tribüne.nord.loss: must be a number from 0 to 1, not nan"},
      {"loss = '20%'",
       "line 9: group.tribüne.nord.loss: must be a number from 0 to 1, not the text"},
      {"loss = 0,2", "line 9: Error while parsing"},
      {"loss = [0.3, 0.2]", "line 9: group.tribüne.nord.loss: must give the smaller loss first"},
      {"loss = [0.1,\n1.5]", "line 10: group.tribüne.nord.loss.2: must be a number"},
      {"loss = 0.8\nburst_packets = 2",
       "line 10: group.tribüne.nord.burst_packets: bursts of 2 packets can lose at most 0.66"},
      {"loss = 0.2\nburts_ms = 5",
       "line 10: group.tribüne.nord.burts_ms: unknown key; did you mean burst_ms?"},
      {"loss = 0.2\nburst_ms = 5\nburst_packets = 5",
       "line 11: group.tribüne.nord.burst_packets: conflicts with burst_ms"},
      {"loss = 0.2\ngilbert_elliott = {p = 0.1, r = 0.1}",
       "line 10: group.tribüne.nord.gilbert_elliott: conflicts with loss"},
      {"gilbert_elliott = {p = 0.1}", "line 9: group.tribüne.nord.gilbert_elliott.r: is missing"},
      {"gilbert_elliott = {p = 0, r = 0}", "no state to start in"},
      {"", "line 5: group.tribüne.nord: needs loss, gilbert_elliott or trace"},
      {"loss = 0\n[[group]]\nname = 'tribüne.nord'\nphones = 1\ntarget_layer = 0\nloss = 0",
       "line 11: group.tribüne.nord.name: an earlier group has this name too"},
      {"loss = 0\n[coding]\nscheme = 'plane'",
       "line 11: coding.scheme: \"plane\" is unknown; did you mean plain?"},
      {"loss = 0\n[[groups]]", "line 10: groups: unknown key; did you mean group?"},
      {"loss = 0\n[[fault]]\naction = 'pause'\nnode = 'host-1'\nat_s = 1",
       "line 10: fault.1.for_s: is missing"},
      {"loss = 0\n[[fault]]\naction = 'restart'\nnode = 'host-0'\nat_s = 1",
       "line 12: fault.1.node: must be store-N"},
  };
  for (const auto& [lines, message] : mistakes) {
    EXPECT_THAT(refusal(kStart + lines), AllOf(HasSubstr("venue.toml"), HasSubstr(message)));
  }
  EXPECT_THAT(refusal(""), HasSubstr("venue.toml: budget: is missing"));
}

TEST_F(Load, AMistakeOnTheCommandLineNamesItsOption) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"budget", "expected KEY=VALUE"},
      {"budgte=5", "did you mean budget?"},
      {"budget=2.5", "must be a whole number"},
      {"budget.size=5", "budget is a single value"},
      {"seed=-1", "must be a whole number, 0 or more"},
      {"plan_for=0.9", "is below the promise of 0.99"},
      {"air={period_ms=80,on_ms=90}", "air.on_ms: must be a number from 0.001 to 80"},
      {"group.south.loss=0.1", "there is no group \"south\"; expected tribüne.nord or *"},
      {"group.*.target_layer=3", "must be a whole number from 0 to 2"},
      {"video.layer_kbps=[300, 200]", "each rate includes the layers below"},
      {"coding.field=16", "must be 2 or 256"},
      {"coding.density=[1, 1, 1]", "has 3 items, but the video has 2 layers"},
      {"coding.packets=[300, 300]", "takes 600 slots, but the budget is 500"},
      {"name=caf\xe9", "is not UTF-8"},
  };
  for (const auto& [setting, message] : mistakes) {
    EXPECT_THAT(refusal_of({setting}),
                AllOf(HasSubstr("--set " + setting + ": "), HasSubstr(message)));
  }
}

TEST_F(Load, WhatPassesALimitIsRefused) {
  EXPECT_EQ(
      with({"group.*.phones=1e6", "segments=5400", "video.layer_packets=[5000,5000]"}).phones(),
      1'000'000);
  EXPECT_THAT(refusal_of({"group.*.phones=20000001"}), HasSubstr("to 20000000"));
  EXPECT_THAT(refusal_of({"segments=1e12"}), HasSubstr("to 1000000"));
  EXPECT_THAT(refusal_of({"video.layer_kbps=[1, 1e8]"}), HasSubstr("the limit is 10000"));
  EXPECT_THAT(refusal_of({"video.layer_packets=[1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1]"}),
              HasSubstr("the limit is 16"));
  EXPECT_THAT(refusal_of({"budget=200000", "packet_bytes=9000"}), HasSubstr("passes the limit"));
  std::string deep = "a";
  for (int level = 0; level < 100'000; ++level) deep += ".a";
  EXPECT_THAT(refusal(deep + " = 1"), HasSubstr("dots"));
  EXPECT_THAT(refusal(deep.substr(0, 99) + " = 1"),
              HasSubstr("line 1: tables and lists are nested"));
}

TEST_F(Load, SetReachesGroupsByNameAndListItemsByNumber) {
  const Scenario scenario = with({"group.tribüne.nord.loss=[0.1,0.3]", "video.layer_kbps.2=700",
                                  "coding.scheme=plain", "coding.density=0.5", "promise=0.9"});
  EXPECT_EQ(loss_range(scenario.groups[0].loss).worst, 0.3);
  EXPECT_THAT(scenario.video.sizes[0], ElementsAre(37'500, 50'000));
  EXPECT_EQ(scenario.coding.scheme, Scheme::kPlain);
  EXPECT_THAT(scenario.coding.density, ElementsAre(0.5, 0.5));
  EXPECT_EQ(scenario.plan_for, 0.95);
}

TEST_F(Load, SetReplacesTheKeyThatItWouldConflictWith) {
  const auto process = [&](const std::string& setting) {
    return with({"group.*.burst_packets=4", setting}).groups[0].loss.process;
  };
  EXPECT_EQ(std::get<TimedBursts>(process("group.*.burst_ms=40")).burst_ms, 40);
  EXPECT_EQ(std::get<GilbertElliott>(process("group.*.gilbert_elliott={p=0.1,r=0.2}")).loss_bad, 1);
  EXPECT_TRUE(std::holds_alternative<IndependentLoss>(process("group.*.burst_ms=0")));
  EXPECT_TRUE(std::holds_alternative<IndependentLoss>(process("group.*.burst_packets=")));
  EXPECT_THAT(refusal(kStart + "gilbert_elliott = {p = 0.1, r = 0.2}", {"group.*.burst_ms=5"}),
              HasSubstr("conflicts with burst_ms"));
}

TEST_F(Load, RemovingAKeyThatIsNotThereIsRefusedOnlyIfItIsUnknown) {
  EXPECT_EQ(with({"spread_ms=", "coding.packets=", "group.*.trace.sent="}).spread_ms, std::nullopt);
  EXPECT_EQ(with({"spread_ms=", "spread_ms=5"}).spread_ms, 5);
  for (const char* setting : {"spread=", "groups.*.burst_ms=", "group.*.burst=", "video.size="}) {
    EXPECT_THAT(refusal(kStart + "loss = 0", {setting}), HasSubstr("unknown key")) << setting;
  }
}

TEST_F(Load, FaultsAreReadAndThoseAfterTheEndAreNoted) {
  const auto [scenario, notes] = load(
      kStart + "loss = 0\n[[fault]]\nat_s = 2.5\naction = 'cut'\nnode = 'host-12'\nfor_s = 3\n" +
      "[[fault]]\nat_s = 99\naction = 'restart'\nnode = 'tower-1'");
  EXPECT_THAT(scenario.faults[0], testing::FieldsAre(FaultKind::kCut, "host-12", 2.5, 3));
  EXPECT_THAT(notes, ElementsAre("the run ends at 31 s, too early for 1 fault."));
}

TEST_F(Load, AShortTraceSaysHowOftenItRepeatsAndThatItCannotSupportThePromise) {
  std::string lines;
  for (int packet = 0; packet < 300; ++packet) lines += packet % 10 == 0 ? "1\n" : "0\n";
  save("walk.txt", lines);
  const std::string trace = "trace = {file = 'walk.txt', format = '1-is-lost'";
  const auto [scenario, notes] = load(kStart + trace + ", interval_ms = 10}");
  EXPECT_EQ(loss_range(scenario.groups[0].loss).worst, 0.1);
  EXPECT_THAT(notes, Contains(AllOf(HasSubstr("lasts 3 s"), HasSubstr("repeats 10 times"))));
  EXPECT_THAT(notes, Contains(HasSubstr("cannot support a promise of 99%")));
  EXPECT_THAT(refusal(kStart + trace + "}"),
              HasSubstr("line 9: group.tribüne.nord.trace.interval_ms: is missing"));
}

TEST_F(Load, AListOfTracesMayBeJoined) {
  save("a.txt", "1110");
  save("b.txt", "000000");
  const std::string trace =
      "trace = {format = '0-is-lost', interval_ms = 1, joined = true, file = ['a.txt', ";
  EXPECT_EQ(loss_range(load(kStart + trace + "'b.txt']}").scenario.groups[0].loss).best, 0.7);
  EXPECT_THAT(refusal(kStart + trace + "'c.txt']}"),
              AllOf(HasSubstr("line 9"), HasSubstr("c.txt")));
}

TEST_F(Load, SizesRepeatFromTheTopInALongerRun) {
  save("sizes.csv", "segment,layer1,layer2\n0,900,40\n1,1100,0\n");
  const auto [scenario, notes] = load(kStart + "loss = 0", {"video.sizes=sizes.csv", "segments=4"});
  EXPECT_THAT(layer_sizes(scenario, 3), ElementsAre(1100, 0));
  EXPECT_THAT(notes, Contains(HasSubstr("repeat from the top")));
}

TEST_F(Load, ARunIsAsLongAsItsSizesUnlessItSaysOtherwise) {
  std::string table = "top,fps,base\n";
  for (int row = 0; row < 120; ++row) table += row == 90 ? "40,30,9000\n" : "40,30,900\n";
  save("sizes.csv", table);
  std::vector<std::string> settings{"video.sizes=sizes.csv", "video.columns=['base', 1]"};
  EXPECT_EQ(with(settings).segments, 120);
  EXPECT_THAT(layer_sizes(with(settings), 90), ElementsAre(9000, 40));
  settings.emplace_back("segments=30");
  EXPECT_THAT(load(kStart + "loss = 0", settings).notes, Contains(HasSubstr("of the 120 rows")));
  EXPECT_EQ(with({}).segments, 30);
  EXPECT_THAT(refusal_of({"video.columns=[1]"}), HasSubstr("applies only to sizes"));
}

TEST_F(Load, FilesFromLayerZeroLoseNoLayerAndNoSegment) {
  for (const std::string segment : {"0", "1"}) {
    for (const std::string layer : {"-L0", "-L1", "-L2"}) save(segment + layer, segment + layer);
  }
  const std::string files = "video.files={segment}-L{layer}";
  const Scenario stored = parse_run_settings(serialize({.scenario = with({files})})).scenario;
  EXPECT_EQ(stored.segments, 2);
  EXPECT_EQ(stored.video.layers(), 3);
  EXPECT_EQ(as_text(read_layers(stored, 1)[0]), "1-L0");
  save("3-L0", "after a gap");
  EXPECT_THAT(refusal_of({files}), HasSubstr("2-L0; to end there, set segments = 2"));
  save("1-L4", "above a gap");
  EXPECT_THAT(refusal_of({files, "segments=2"}), HasSubstr("0-L3"));
}

TEST_F(Load, FilesMayCountFromOneAndBePaddedWithZeros) {
  const auto padded = [](std::uint32_t number, std::size_t digits) {
    const std::string text = std::to_string(number);
    return std::string(digits - std::min(digits, text.size()), '0') + text;
  };
  std::string stem;
  for (const std::uint32_t first : {0, 1}) {
    for (const std::pair<int, int>& digits : {std::pair(1, 1), {2, 1}, {5, 1}, {9, 2}}) {
      stem += 'v';
      const auto name = [&](std::uint32_t segment, std::uint32_t layer) {
        return stem + padded(first + layer, digits.second) + "-" +
               padded(first + segment, digits.first);
      };
      for (std::uint32_t segment = 0; segment < 12; ++segment) {
        for (const std::uint32_t layer : {0, 1}) save(name(segment, layer), name(segment, layer));
      }
      const std::string files = "video.files=" + stem + "{layer}-{segment}";
      const Scenario stored = parse_run_settings(serialize({.scenario = with({files})})).scenario;
      ASSERT_EQ(stored.segments, 12);
      ASSERT_EQ(stored.video.layers(), 2);
      EXPECT_EQ(as_text(read_layers(stored, 0)[0]), name(0, 0));
      EXPECT_EQ(as_text(read_layers(stored, 11)[1]), name(11, 1));
      save(name(13, 0), "after a gap");
      EXPECT_THAT(refusal_of({files}),
                  HasSubstr(name(12, 0) + "; to end there, set segments = 12"));
    }
  }
}

TEST_F(Load, FilesInTwoNumberingsAreRefusedUnlessOneIsThePatternsOwn) {
  save("1-L1", "plain");
  save("001-L1", "padded");
  const std::string files = "video.files={segment}-L{layer}";
  EXPECT_THAT(refusal_of({files}), AllOf(HasSubstr("/1-L1 and "), HasSubstr("/001-L1")));
  for (const std::string name : {"0-L1", "0-L2", "1-L2"}) save(name, "");
  EXPECT_EQ(as_text(read_layers(with({files}), 1)[0]), "plain");
}

TEST_F(Load, FilesGiveTheirOwnBytesAndMustAllBeThere) {
  save("0-1.bin", "base");
  save("0-2.bin", "");
  save("1-1.bin", "second base");
  const std::string files = "video.files={segment}-{layer}.bin";
  EXPECT_THAT(refusal_of({files}), AllOf(HasSubstr("there is no file"), HasSubstr("1-2.bin")));
  save("1-2.bin", "top");
  EXPECT_THAT(refusal_of({files, "segments=3"}), HasSubstr("set segments = 2"));
  EXPECT_THAT(refusal_of({files, "segments=2", "video.variation=0.1"}), HasSubstr("cannot vary"));

  const Scenario scenario = with({files, "segments=2"});
  EXPECT_EQ(as_text(read_layers(scenario, 1)[1]), "top");
  EXPECT_THAT(read_layers(scenario, 0)[1], IsEmpty());
  save("1-2.bin", "changed");
  EXPECT_THROW(read_layers(scenario, 1), BadInput);
}

std::vector<std::uint32_t> kestrel_groups(std::uint32_t phones) {
  const Scenario scenario =
      load_scenario({.file = LAYERCAST_EXAMPLES "/kestrel-arena.toml", .phones = phones}).scenario;
  EXPECT_EQ(scenario.phones(), phones);
  std::vector<std::uint32_t> sizes;
  for (const Group& group : scenario.groups) {
    EXPECT_EQ(scenario.group_of(group.first_phone), sizes.size());
    EXPECT_EQ(scenario.group_of(group.first_phone + group.phones - 1), sizes.size());
    sizes.push_back(group.phones);
  }
  return sizes;
}

TEST(Phones, ScaleToExactlyTheTotalAndLeaveNoGroupEmpty) {
  EXPECT_THAT(kestrel_groups(1'000'000), ElementsAre(225'000, 475'000, 225'000, 75'000));
  EXPECT_THAT(kestrel_groups(101), ElementsAre(23, 48, 23, 7));
  EXPECT_THAT(kestrel_groups(4), ElementsAre(1, 1, 1, 1));
  for (std::uint32_t phones = 4; phones < 60; ++phones) {
    EXPECT_THAT(kestrel_groups(phones), testing::Each(testing::Gt(0)));
  }
  EXPECT_THROW(kestrel_groups(3), BadInput);
}

}  // namespace
}  // namespace layercast
