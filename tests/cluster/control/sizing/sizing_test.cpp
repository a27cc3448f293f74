#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <numeric>

#include "cluster/control/deal/local_run.h"
#include "cluster/control/sizing/restarts.h"
#include "cluster/control/sizing/run_limits.h"
#include "core/base/error.h"
#include "core/base/random.h"
#include "core/scenario/load.h"
#include "core/scenario/source.h"
#include "os/process.h"
#include "results/format/report.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::uint64_t kPlentyOfMemory = std::uint64_t{64} << 30;

Scenario crowd_of(std::uint32_t phones) {
  return {.budget = 2500, .groups = {{.name = "all", .phones = phones}}};
}

PhoneCost phone_of(Duration cpu, Duration segment = 1s) { return {cpu, 1.0 * cpu / segment}; }

TEST(Sizing, UsesFewProcessesForALightLoadAndMoreThanOneACoreForAHeavyOne) {
  const Machine machine{32, kPlentyOfMemory};
  const Sizing light = size_for(machine, crowd_of(1000), {phone_of(20us)}, {});
  EXPECT_EQ(light.hosts * light.receivers_per_host, 2);
  EXPECT_GE(light.phones_that_fit, 1000);

  const Sizing heavy = size_for(machine, crowd_of(1'000'000), {phone_of(20us)}, {});
  EXPECT_EQ(heavy.hosts * heavy.receivers_per_host, 42);
  EXPECT_GE(heavy.phones_that_fit, 1'000'000);
}

TEST(Sizing, FillsALargeMachineMoreThanASmallOne) {
  const auto filled = [](double cores) {
    const Sizing sizing =
        size_for({cores, kPlentyOfMemory}, crowd_of(100'000'000), {phone_of(20us)}, {});
    return sizing.phones_that_fit * sizing.sure_share * 20e-6 / cores;
  };
  EXPECT_NEAR(filled(8), 0.46, 0.01);
  EXPECT_NEAR(filled(16), 0.54, 0.01);
  EXPECT_NEAR(filled(32), 0.735, 0.01);
  EXPECT_NEAR(filled(256), 0.745, 0.01);
}

// The quickest trial and the dearest rehearsal, with its nodes, on one kind of rented machine. See
// journal/bugs/Z2700-sized-in-a-quick-spell.md.
TEST(Sizing, ACrowdThatWasFittedInAQuickSpellKeepsPaceInASlowOne) {
  const Machine machine{32, kPlentyOfMemory};
  const Sizing sizing = size_for(machine, crowd_of(20'000'000), {phone_of(31'400ns)}, {});
  const double fitted = sizing.phones_that_fit * sizing.sure_share;
  EXPECT_LT(fitted * phone_of(41'900ns).cores, machine.cores);
}

TEST(Sizing, ACrowdThatFitsOnlyWithABacklogHasTheHeadStartForIt) {
  Scenario scenario = crowd_of(2500);
  scenario.segment_ms = scenario.deadline_ms = 100;
  Costs costs{.phone = phone_of(100us, 100ms)};
  EXPECT_LT(size_for({2, kPlentyOfMemory}, scenario, costs, {}).phones_that_fit, 2500);
  costs.phone.cores /= 20;
  const Sizing sizing = size_for({2, kPlentyOfMemory}, scenario, costs, {});
  EXPECT_GT(sizing.phones_that_fit, 4 * 2500);
  EXPECT_EQ(sizing.extra_head_start, 1s);
}

TEST(Sizing, GivesOnlyAHeavyCrowdASecondForItsBacklog) {
  const auto extra = [](double cores, std::uint32_t phones, std::uint32_t deadline_ms = 1000) {
    Scenario scenario = crowd_of(phones);
    scenario.deadline_ms = deadline_ms;
    return size_for({cores, kPlentyOfMemory}, scenario, {phone_of(20us)}, {}).extra_head_start;
  };
  EXPECT_EQ(extra(32, 200'000), 0s);
  EXPECT_EQ(extra(32, 400'000), 1s);
  EXPECT_EQ(extra(32, 400'000, 200), 1s);
  EXPECT_EQ(extra(32, 400'000, 1300), 700ms);
  EXPECT_EQ(extra(32, 400'000, 5000), 0s);
  // The nodes leave no room here.
  EXPECT_EQ(extra(0.3, 400), 0s);
  EXPECT_EQ(extra(0.3, 40'000), 1s);
}

TEST(Sizing, LeavesNoCoreOfASmallMachineWithoutAReceiver) {
  const Sizing sizing = size_for({3, kPlentyOfMemory}, crowd_of(100'000), {phone_of(20us)}, {});
  EXPECT_EQ(sizing.hosts * sizing.receivers_per_host, 4);
  EXPECT_GE(sizing.phones_that_fit, 100'000);
}

TEST(Sizing, NamesACrowdThatFitsASmallMachine) {
  const Machine machine{2, kPlentyOfMemory};
  const std::uint32_t fit =
      size_for(machine, crowd_of(40000), {phone_of(100us)}, {}).phones_that_fit;
  EXPECT_GT(fit, 10000);
  EXPECT_LT(fit, 20000);
  const std::uint32_t even = fit / 2 * 2;  // Each host has whole phones.
  EXPECT_GE(size_for(machine, crowd_of(even), {phone_of(100us)}, {}).phones_that_fit, even);
}

TEST(Sizing, CountsOnlyTheCoresThatTheChosenReceiversCanUse) {
  const Sizing sizing = size_for({32, kPlentyOfMemory}, crowd_of(100000), {phone_of(20us)}, {1, 1});
  EXPECT_LT(sizing.phones_that_fit, 50000);
}

TEST(Sizing, CarriesTheSameCrowdWhateverTheSpreadAndTheDeadline) {
  const auto fit = [](std::uint32_t spread_ms, std::uint32_t deadline_ms) {
    Scenario scenario = crowd_of(1'000'000);
    scenario.spread_ms = spread_ms;
    scenario.deadline_ms = deadline_ms;
    return size_for({32, kPlentyOfMemory}, scenario, {phone_of(20us)}, {}).phones_that_fit;
  };
  EXPECT_NEAR(fit(0, 1000), 1'453'310, 1);
  EXPECT_EQ(fit(950, 1000), fit(0, 1000));
  EXPECT_EQ(fit(0, 100), fit(0, 1000));
  EXPECT_EQ(fit(0, 9000), fit(0, 1000));
}

TEST(Sizing, RefusesAPhoneThatOutlastsTheMarginThoughCoresAreIdle) {
  const auto size = [](std::uint32_t spread_ms, std::uint32_t receivers) {
    Scenario scenario = crowd_of(10);
    scenario.spread_ms = spread_ms;
    return size_for({4, kPlentyOfMemory}, scenario, {.phone = phone_of(5ms), .dearest_phone = 60ms},
                    {2, receivers});
  };
  EXPECT_EQ(size(950, 1).phones_that_fit, 0);
  EXPECT_THAT(size(950, 1).remedy, HasSubstr("spread_ms"));
  EXPECT_GE(size(900, 2).phones_that_fit, 10);
  EXPECT_EQ(size(900, 4).phones_that_fit, 0);
  EXPECT_THAT(size(900, 4).limit, HasSubstr("share a core"));
}

TEST(Sizing, RefusesAPhoneThatOutlastsTheMarginOnlyWhenItIsAlone) {
  const auto size = [](std::uint32_t phones) {
    Scenario scenario = crowd_of(phones);
    scenario.spread_ms = 950;
    const Costs costs{.phone = phone_of(15ms), .dearest_phone = 20ms, .dearest_lone_phone = 60ms};
    return size_for({4, kPlentyOfMemory}, scenario, costs, {2, 2});
  };
  EXPECT_GE(size(8).phones_that_fit, 8);
  EXPECT_EQ(size(7).phones_that_fit, 0);
  EXPECT_THAT(size(7).remedy, HasSubstr("more phones to a receiver"));
}

TEST(Sizing, FitsNothingWhenTheProcessesAloneFillTheMemory) {
  const Sizing sizing = size_for({32, 1 << 30}, crowd_of(4000), {phone_of(20us)}, {100, 40});
  EXPECT_EQ(sizing.phones_that_fit, 0);
  EXPECT_THAT(sizing.limit, HasSubstr("memory"));
}

TEST(Sizing, TakesTheTowersPlanningFromThePhonesCores) {
  const Machine machine{2, kPlentyOfMemory};
  const auto fit = [&](Duration planning) {
    return size_for(machine, crowd_of(40000), {phone_of(100us), planning}, {}).phones_that_fit;
  };
  EXPECT_NEAR(fit(500ms), fit(0ms) - 8000, 1);
}

TEST(Sizing, FitsNothingWhenATowerPlansSlowerThanItAirs) {
  const Sizing sizing = size_for({32, kPlentyOfMemory}, crowd_of(10), {phone_of(20us), 1100ms}, {});
  EXPECT_EQ(sizing.phones_that_fit, 0);
  EXPECT_THAT(sizing.remedy, HasSubstr("plan_ahead"));
}

TEST(Sizing, CountsTheTowersEncoding) {
  const auto size = [](double cores, Duration encoding) {
    return size_for({cores, kPlentyOfMemory}, crowd_of(40000),
                    {.phone = phone_of(100us), .encoding = encoding}, {});
  };
  EXPECT_NEAR(size(2, 500ms).phones_that_fit, size(2, 0ms).phones_that_fit - 8000, 1);
  EXPECT_EQ(size(32, 1100ms).phones_that_fit, 0);
  EXPECT_THAT(size(32, 1100ms).limit, HasSubstr("encode"));
}

TEST(Sizing, GivesAHostNoMoreReceiversThanItCanRestartInTwoSegments) {
  const Machine machine{256, kPlentyOfMemory};
  Scenario scenario = crowd_of(10'000'000);
  scenario.segment_ms = 100;
  const Costs costs{.phone = phone_of(20us, 100ms), .receiver = {.start = {.fork = 2ms}}};
  const Sizing usual = size_for(machine, scenario, costs, {});
  EXPECT_LT(usual.receivers_per_host, 100);
  EXPECT_GT(usual.phones_that_fit, 0);
  const Sizing crowded = size_for(machine, scenario, costs, {2, 400});
  EXPECT_EQ(crowded.phones_that_fit, 0);
  EXPECT_THAT(crowded.remedy, HasSubstr(std::to_string(usual.receivers_per_host / 2)));
}

TEST(Sizing, RefusesAScenarioThatAHostCouldNotReadAgainInTime) {
  const auto size = [](Duration settings) {
    return size_for({4, kPlentyOfMemory}, crowd_of(10),
                    {.phone = phone_of(20us), .settings = settings}, {});
  };
  EXPECT_GE(size(400ms).phones_that_fit, 10);
  EXPECT_EQ(size(1200ms).phones_that_fit, 0);
  EXPECT_THAT(size(1200ms).limit, HasSubstr("to resume within 2 segments"));
}

// Q936. Twelve hosts took 2.4 GB with these settings.
TEST(Sizing, CountsTheSettingsInEachNodesMemory) {
  const auto fits = [](std::size_t settings_bytes, std::uint64_t free) {
    const Costs costs{.phone = phone_of(20us), .settings_bytes = settings_bytes};
    return size_for({8, free}, crowd_of(120), costs, {.hosts = 12}).phones_that_fit > 0;
  };
  EXPECT_TRUE(fits(2000, 2'400'000'000));
  EXPECT_FALSE(fits(14'000'000, 2'400'000'000));
  EXPECT_TRUE(fits(14'000'000, 5'000'000'000));
}

// Q935
TEST(Sizing, CountsTheReadingOfTheSettingsInEachRestart) {
  const std::vector<Duration> at_once(48, 3s);
  EXPECT_FALSE(refuse_host_restarts(8, crowd_of(480), {}, at_once));
  EXPECT_TRUE(refuse_host_restarts(8, crowd_of(480), {.settings = 150ms}, at_once));
}

// Q933. To try each stretch in turn would take days.
TEST(Sizing, FindsTheWorstOfManyRestartsInOnePass) {
  std::vector<Duration> hosts;
  std::vector<Duration> back_end;
  for (int i = 0; i < 100'000; ++i) (i % 2 == 0 ? hosts : back_end).emplace_back(i * 5s);
  EXPECT_FALSE(refuse_host_restarts(2, crowd_of(10), {}, hosts, back_end));
  // Each start takes 100 ms of these cores.
  hosts.insert(hosts.begin() + 7, 15, 70s);
  EXPECT_FALSE(refuse_host_restarts(2, crowd_of(10), {}, hosts, back_end));
  back_end.insert(back_end.begin() + 7, 5, 70s);
  EXPECT_THAT(refuse_host_restarts(2, crowd_of(10), {}, hosts, back_end).value().limit,
              HasSubstr("16 hosts that the scenario restarts at 70 s would take 2100 ms"));
}

TEST(Sizing, RestartsTakeLongerOnFewerCoresButNeverLessThanTheForks) {
  const auto most = [](double cores, Duration set_up) {
    return most_to_restart({set_up, 100us, 900us}, {.segment_ms = 100}, cores);
  };
  EXPECT_NEAR(most(4, 0ms), 2 * most(2, 0ms), 2);
  EXPECT_NEAR(most(1, 0ms), 2 * most(0.5, 0ms), 2);
  EXPECT_EQ(most(20, 0ms), most(200, 0ms));
  EXPECT_LE(most(200, 0ms), 200ms / 100us);
  EXPECT_NEAR(most(4, 100ms), most(2, 0ms), 2);
  EXPECT_EQ(most(200, 1s), 1);
}

// On two cores, receivers whose starts took 81 and 277 µs were back after about 0.8 ms each.
TEST(Sizing, LeavesSlackBeyondTheSlowestRestartThatWasMeasured) {
  EXPECT_LT(most_to_restart({2ms, 81us, 277us}, {.segment_ms = 100}, 2) * 800us * 3 / 2, 200ms);
}

// On one core they were no slower.
TEST(Sizing, AllowsOneCoreAsManyRestartsAsTwo) {
  const StartCost cost{2ms, 81us, 277us};
  EXPECT_EQ(most_to_restart(cost, {.segment_ms = 100}, 1),
            most_to_restart(cost, {.segment_ms = 100}, 2));
}

TEST(Sizing, ChargesReceiversWhatTheyCostOnThisMachine) {
  Scenario scenario = crowd_of(7200);
  scenario.spread_ms = 750;
  const auto size = [&](Duration block, std::uint32_t receivers) {
    const Costs costs{.phone = phone_of(20us), .receiver = {.block = block}};
    return size_for({6, kPlentyOfMemory}, scenario, costs, {18, receivers});
  };
  EXPECT_GE(size(600us, 160).phones_that_fit, 7200);
  EXPECT_EQ(size(1200us, 160).phones_that_fit, 0);
  EXPECT_THAT(size(1200us, 160).limit, HasSubstr("--receivers-per-host 27 "));
  // Their sample has 8 phones each, for 2.5.
  EXPECT_GE(size(1200us * 32 / 10, 27).phones_that_fit, 7200);
}

TEST(Sizing, ChargesShortSegmentsForTheirCommitsAndReports) {
  const auto size = [](double cores, std::uint32_t segment_ms) {
    Scenario scenario = crowd_of(100'000);
    scenario.budget = 20;
    scenario.segment_ms = segment_ms;
    return size_for({cores, kPlentyOfMemory}, scenario,
                    {phone_of(segment_ms * 100ns, segment_ms * 1ms)}, {});
  };
  EXPECT_NEAR(size(2, 100).phones_that_fit, size(2, 1000).phones_that_fit - 2405, 50);
  EXPECT_EQ(size(2, 2).phones_that_fit, 0);
  EXPECT_EQ(size(2, 2).remedy, "longer segments");
  EXPECT_GT(size(6, 2).phones_that_fit, 0);
}

TEST(Sizing, RefusesHostsWhoseBeatCouldFillTheMargin) {
  const auto size = [](std::uint32_t hosts, std::uint32_t spread_ms) {
    Scenario scenario = crowd_of(200);
    scenario.budget = 1000;
    scenario.spread_ms = spread_ms;
    return size_for({2, kPlentyOfMemory}, scenario, {.phone = phone_of(68us), .receiver = {603us}},
                    {hosts, 2});
  };
  EXPECT_EQ(size(20, 950).phones_that_fit, 0);
  EXPECT_THAT(size(20, 950).limit, HasSubstr("20 hosts"));
  EXPECT_THAT(size(20, 950).remedy, HasSubstr("fewer hosts"));
  EXPECT_GE(size(16, 950).phones_that_fit, 200);
  EXPECT_GE(size(20, 750).phones_that_fit, 200);
  EXPECT_GE(size(2, 950).phones_that_fit, 5000);
}

TEST(Sizing, ChargesEveryHostForShortSegments) {
  const auto fit = [](std::uint32_t hosts, std::uint32_t segment_ms) {
    Scenario scenario = crowd_of(100);
    scenario.budget = 20;
    scenario.segment_ms = segment_ms;
    return size_for({4, kPlentyOfMemory}, scenario,
                    {phone_of(segment_ms * 100ns, segment_ms * 1ms)}, {hosts, 1})
        .phones_that_fit;
  };
  EXPECT_GE(fit(2, 20), 100);
  EXPECT_GE(fit(20, 1000), 100);
  EXPECT_EQ(fit(20, 20), 0);
}

TEST(Sizing, BlamesADeadlineThatLeavesNoTime) {
  Scenario scenario = crowd_of(10);
  scenario.deadline_ms = 0;
  const Sizing sizing = size_for({2, kPlentyOfMemory}, scenario, {phone_of(20us)}, {});
  EXPECT_EQ(sizing.phones_that_fit, 0);
  EXPECT_THAT(sizing.remedy, HasSubstr("deadline_ms"));
}

TEST(Sizing, TimesRealReceiversAndLeavesNoneBehind) {
  const Scenario scenario =
      load_scenario({.file = LAYERCAST_EXAMPLES "/kestrel-arena.toml",
                     .settings = {"video.layer_packets=[2,2,2,2]", "budget=200"}})
          .scenario;
  const std::vector<Bytes> layers = read_layers(scenario, 7);
  const EncodedSegment segment(Planner(scenario).plan(1, 7, layers), layers);
  const ReceiverCost cost = time_receivers(scenario, segment, {scenario, segment}, 5, 0s);
  EXPECT_GT(cost.block, 0s);
  EXPECT_GT(cost.start.fork, 0s);
  EXPECT_GT(cost.start.own, 0s);
  EXPECT_EQ(read_file("/proc/thread-self/children"), "");
}

// With repeats, the receivers would overrun each other until the trial's patience ends.
TEST(Sizing, CountsNoRepeatsAsTheCostOfWaking) {
  const TemporaryDirectory directory;
  const Path file = directory.path() / "dear.toml";
  write_file(file, R"(
budget = 700
spread_ms = 950
coding.scheme = "plain"
video.layer_packets = [600]
group = [{ name = "stand", phones = 40, target_layer = 1, loss = 0 }]
)");
  const Scenario scenario = load_scenario({.file = file}).scenario;
  const std::vector<Bytes> layers = read_layers(scenario, 0);
  const EncodedSegment segment(Planner(scenario).plan(1, 0, layers), layers);
  const std::vector<int> cpus = own_cpus();
  keep_to({cpus.front()});
  const Duration phone = time_dearest_phone(scenario, segment, Scratch::kLean);
  const ReceiverCost cost = time_receivers(scenario, segment, {scenario, segment}, 40, 0s);
  keep_to(cpus);
  EXPECT_LT(cost.block, 5 * phone);
}

// A screen takes far longer than a listener, and the sample of every 100th phone meets none.
TEST(Sizing, WeighsAFewDearPhonesThatItsSampleMisses) {
  const TemporaryDirectory directory;
  const Path file = directory.path() / "screens.toml";
  write_file(file, R"(
budget = 700
spread_ms = 0
coding.scheme = "plain"
stream = [{ name = "sound", layer_packets = [1] }, { name = "picture", layer_packets = [600] }]
group = [
  { name = "north", phones = 3001, watches = "sound", target_layer = 1, loss = 0 },
  { name = "screens", phones = 90, watches = "picture", target_layer = 1, loss = 0 },
  { name = "south", phones = 3309, watches = "sound", target_layer = 1, loss = 0 },
]
)");
  const Scenario scenario = load_scenario({.file = file}).scenario;
  const std::vector<Bytes> layers = read_layers(scenario, 0);
  const EncodedSegment segment(Planner(scenario).plan(1, 0, layers), layers);
  const PhoneWeights weights(scenario, segment);

  std::vector<std::uint32_t> all(scenario.phones());
  std::iota(all.begin(), all.end(), 0);
  EXPECT_NEAR(weights.of(all), scenario.phones(), 0.01);
  const double of_a_screen = weights.of(std::array{3001U});
  EXPECT_GT(of_a_screen, 20 * weights.of(std::array{0U}));

  // The screens alone take that much, whatever the others do.
  const Duration screen = time_dearest_phone(scenario, segment, Scratch::kAmple);
  EXPECT_GT(time_segment(scenario, segment, weights, {64}).cpu * 6400, screen * 90 / 8);
}

TEST(Sizing, OnlySegmentsPastPlanAheadCostPlanningOnAir) {
  const auto planning_with = [](const std::string& setting) {
    const Scenario scenario =
        load_scenario({.file = LAYERCAST_EXAMPLES "/kestrel-arena.toml",
                       .settings = {"video.layer_packets=[2,2,2,2]", "budget=200", setting}})
            .scenario;
    return measure_here(Planner(scenario), {}).planning;
  };
  EXPECT_EQ(planning_with("segments=2"), 0s);
  EXPECT_GT(planning_with("video.variation=0"), 0s);
  EXPECT_GT(planning_with("video.variation=0.3"), 0s);
}

TEST(Sizing, ChargesATowerForTheFullestStretchOfTheVideo) {
  const TemporaryDirectory folder;
  const auto with_peak_at = [&](std::uint32_t first) {
    std::string sizes = "layer1\n";
    for (std::uint32_t row = 0; row < 40; ++row) sizes += row - first < 2 ? "600000\n" : "1000\n";
    write_file(folder / "sizes.csv", sizes);
    write_file(folder / "cell.toml", R"(budget = 700
packet_bytes = 1000
video.sizes = "sizes.csv"
coding.scheme = "plain"
group = [{name = "all", phones = 1, target_layer = 1, loss = 0.01}])");
    return load_scenario({.file = folder / "cell.toml"}).scenario;
  };
  for (const std::uint32_t first : {0, 9, 38})
    EXPECT_EQ(fullest_stretch(with_peak_at(first)), (Range{first, first + 2}));

  // The peak takes hundreds of times the work.
  const Planner flat(with_peak_at(40));
  const Duration usual = std::min(measure_tower(flat).encoding, measure_tower(flat).encoding);
  EXPECT_GT(measure_tower(Planner(with_peak_at(9))).encoding, 3 * usual);
}

TEST(Sizing, AllowsForTheReportsOfPhonesThatAllFareDifferently) {
  Random random(Stream::kPlanSearch, {1});
  for (const std::uint32_t phones : {1, 40, 300, 20'000}) {
    Scenario scenario = crowd_of(phones);
    scenario.segments = 1;
    Batch batch{.plans_heard = {1}};
    for (std::uint32_t phone = 0; phone < phones; ++phone) {
      const auto layer = static_cast<std::uint8_t>(random.below(5));
      batch.outcomes.push_back({layer, layer == 4 ? Cause::kNone : Cause::kLoss});
      batch.decode_times.add(random.below(800) * 1ms);
      batch.latencies.add(random.below(10) * 1ms);
    }
    EXPECT_LT(seal(batch).bytes.size(), disk_for_reports(scenario, 1)) << phones;
  }
}

TEST(Sizing, CountsTheReportsAgainstTheDiskOfALocalRun) {
  const TemporaryDirectory folder;
  Scenario scenario = crowd_of(4'000'000'000);
  scenario.budget = 1;
  scenario.segments = 1'000'000;
  EXPECT_THROW(check_disk(scenario, 2, folder / "run"), MachineFailure);
}

TEST(Sizing, MeasuresACrowdThatKeepsEveryCoreBusy) {
  const Scenario scenario =
      load_scenario({.file = LAYERCAST_EXAMPLES "/kestrel-arena.toml",
                     .settings = {"video.layer_packets=[2,2,2,2]", "budget=200", "deadline_ms=10"}})
          .scenario;
  EXPECT_GT(measure_here(Planner(scenario), {2, 4}).phone.cpu, 0s);
}

TEST(Sizing, RefusesOnlyRunsWhosePlansWouldOverfillTheStore) {
  const auto check = [](const std::string& segments) {
    const Scenario scenario =
        load_scenario({.file = LAYERCAST_EXAMPLES "/kestrel-arena.toml",
                       .settings = {"video.layer_packets=[2,2,2,2]", "budget=2000", segments}})
            .scenario;
    check_store(Planner(scenario), 1e6);
  };
  EXPECT_NO_THROW(check("segments=600"));  // 1.2 MB before compression.
  EXPECT_THROW(check("segments=100000"), BadInput);
}

TEST(Sizing, RefusesOnlySettingsThatNoLinkWouldCarry) {
  const RunSettings settings{
      .scenario = load_scenario({.file = LAYERCAST_EXAMPLES "/kestrel-arena.toml"}).scenario};
  const std::size_t bytes = serialize(settings).size();
  EXPECT_NO_THROW(check_settings(settings, bytes));
  EXPECT_THROW(check_settings(settings, bytes - 1), BadInput);
}

TEST(Sizing, RefusesOnlySegmentsThatOutrunTheStore) {
  EXPECT_THROW(check_pace({.segments = 3000, .segment_ms = 1}), MachineFailure);
  EXPECT_NO_THROW(check_pace({.segments = 3000, .segment_ms = 2}));
  EXPECT_NO_THROW(check_pace({.segments = 10, .segment_ms = 1}));
  EXPECT_NO_THROW(check_pace({.segments = 3000, .segment_ms = 1, .plan_ahead = 3000}));
}

TEST(Sizing, SetsCoresAsideIfTheScenarioRestartsTheBackEnd) {
  const auto fit = [](const std::vector<Fault>& faults) {
    Scenario scenario = crowd_of(100'000);
    scenario.faults = faults;
    return size_for({6, kPlentyOfMemory}, scenario, {phone_of(100us)}, {}).phones_that_fit;
  };
  EXPECT_NEAR(fit({{FaultKind::kRestart, "store-1"}}), fit({}) - 14800, 1);
  EXPECT_EQ(fit({{FaultKind::kKill, "tower-1"}}), fit({{FaultKind::kRestart, "store-1"}}));
  EXPECT_EQ(fit({{FaultKind::kPause, "tower-1"}, {FaultKind::kKill, "host-1"}}), fit({}));
}

TEST(Sizing, NodesThatStartAgainKeepToTheCoresThatThePhonesCanSpare) {
  const auto cpus = [](double cores, std::uint32_t phones, Duration planning) {
    return size_for({cores, kPlentyOfMemory}, crowd_of(phones), {phone_of(100us), planning}, {})
        .cpu_split.back_end;
  };
  EXPECT_EQ(cpus(6, 100, 0ms), 0);
  EXPECT_EQ(cpus(32, 20'000, 0ms), 14);
  EXPECT_EQ(cpus(32, 1'000'000, 0ms), 3);
  EXPECT_EQ(cpus(4, 1'000'000, 0ms), 1);
  EXPECT_EQ(cpus(4, 1'000'000, 800ms), 2);
}

TEST(Sizing, ABusyTowerOnAirDoesNotWaitAmongNodesThatStart) {
  Scenario scenario = crowd_of(5000);
  scenario.faults = {{FaultKind::kRestart, "store-1"}};
  const auto split = [&](Duration planning) {
    return size_for({4, kPlentyOfMemory}, scenario, {phone_of(100us), planning}, {}).cpu_split;
  };
  EXPECT_TRUE(split(10ms).holds_towers);
  EXPECT_TRUE(split(300ms).is_set_aside);
  EXPECT_FALSE(split(300ms).holds_towers);
}

TEST(Sizing, HostsThatOutweighTheBackEndKeepEveryCore) {
  Scenario scenario = crowd_of(20'000);
  scenario.budget = 100;
  scenario.faults = {{FaultKind::kKill, "tower-1"}};
  const auto is_split = [&](std::uint32_t hosts) {
    return size_for({6, kPlentyOfMemory}, scenario, {phone_of(20us)}, {hosts, 1})
        .cpu_split.is_set_aside;
  };
  EXPECT_TRUE(is_split(2));
  EXPECT_FALSE(is_split(180));
}

TEST(Sizing, LeavesStandInsRoomForTheHostsThatMayBeLost) {
  const auto size = [](StandInChoice choice) {
    return size_for({32, kPlentyOfMemory}, crowd_of(2'000'000), {phone_of(20us)}, {99, 1, choice});
  };
  EXPECT_THAT(size({StandInUse::kAuto}).rooms, testing::IsEmpty());
  EXPECT_EQ(size({StandInUse::kAlways, 0}).phones_that_fit, size({}).phones_that_fit);
  const Sizing third = size({StandInUse::kAlways, 0.33});
  ASSERT_EQ(third.rooms.size(), 99);
  EXPECT_NEAR(third.phones_that_fit, 66 * 0.95 * third.rooms[0].phones, 66);
  EXPECT_NEAR(99 * usable_share(32) * third.rooms[0].phones, size({}).phones_that_fit, 99);
  EXPECT_THAT(third.limit, HasSubstr("33 of its 99 hosts"));
}

TEST(Sizing, CountsTheMemoryOfGuestReceivers) {
  const Tenants host{.hosts = 1, .receivers = 1, .phones = 1};
  Tenants standing_in = with_guest_receivers(host, 7.5);
  EXPECT_EQ(standing_in.guest_receivers, 8);
  const auto memory = [](const Tenants& tenants) { return memory_for(crowd_of(1), 0, 0, tenants); };
  const double without_guests = memory(standing_in);
  EXPECT_GT(without_guests, memory(host) + 8 * kReceiverBytes);
  standing_in.guests = 100'000;
  EXPECT_GT(memory(standing_in), without_guests + 1e6);
}

TEST(Sizing, StartsEveryHostThatAFaultNames) {
  Scenario scenario = crowd_of(1000);
  scenario.faults = {{.node = "host-12"}, {.node = "tower-2"}};
  EXPECT_EQ(size_for({32, kPlentyOfMemory}, scenario, {phone_of(20us)}, {}).hosts, 12);
}

}  // namespace
}  // namespace layercast
