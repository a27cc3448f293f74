#include "cluster/control/deal/dealer.h"

#include <gmock/gmock.h>

#include <numeric>

#include "cluster/control/deal/local_run.h"
#include "cluster/standins/rules.h"
#include "core/base/random.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

class Dealer : public testing::Test {
 protected:
  void add_machines(std::uint32_t count, double cores, double phones_per_core,
                    std::uint32_t hosts_each = 1) {
    for (std::uint32_t i = 0; i < count; ++i) {
      machines.push_back({{cores,
                           {{from_seconds(1 / phones_per_core), 1 / phones_per_core}},
                           std::to_string(phones_per_core)}});
      while (machines.back().hosts.size() < hosts_each) machines.back().hosts.push_back(hosts++);
    }
  }

  PhoneAssignment deal(std::uint32_t phones) {
    const Scenario scenario{
        .packet_bytes = 1400, .budget = 1000, .groups = {{.name = "all", .phones = phones}}};
    dealing = deal_phones(scenario, hosts, 40, machines, choice);
    return {phones, hosts, 40, dealing.deal};
  }

  // With no slack.
  double all_room() const {
    return std::transform_reduce(dealing.rooms.begin(), dealing.rooms.end(), 0.0, std::plus(),
                                 [](const HostRoom& room) { return room.phones; });
  }

  StandInChoice choice;
  std::uint32_t hosts = 0;
  std::vector<ClusterMachine> machines;
  Dealing dealing;
};

TEST_F(Dealer, DealsInProportionToSpeedAndCores) {
  add_machines(21, 1, 20'000);
  add_machines(1, 1, 10'000);
  add_machines(1, 8, 20'000);
  const PhoneAssignment dealt = deal(250'000);
  EXPECT_GE(dealing.phones_that_fit, 250'000);
  EXPECT_NEAR(1.0 * dealt.seats(21) / dealt.seats(20), 0.5, 0.03);
  EXPECT_NEAR(1.0 * dealt.seats(22) / dealt.seats(20), 8.5, 1);
}

TEST_F(Dealer, TakesNoMachineToBeFasterThanMostWithItsProcessor) {
  add_machines(20, 1, 25'000);
  const PhoneAssignment sober = deal(300'000);
  const std::uint32_t fit = dealing.phones_that_fit;
  for (std::uint32_t lucky = 0; lucky < 15; ++lucky) machines[lucky].speed.costs.phone.cores /= 2;
  const PhoneAssignment dealt = deal(300'000);
  EXPECT_EQ(dealing.phones_that_fit, fit);
  for (std::uint32_t host = 0; host < hosts; ++host)
    EXPECT_EQ(dealt.seats(host), sober.seats(host));
}

TEST_F(Dealer, LetsNoRareSlowMachineSpeakForItsProcessor) {
  add_machines(20, 1, 25'000);
  machines[19].speed.costs.phone.cores *= 2;
  const PhoneAssignment dealt = deal(300'000);
  EXPECT_GE(dealing.phones_that_fit, 300'000);
  EXPECT_NEAR(1.0 * dealt.seats(19) / dealt.seats(18), 0.5, 0.03);
}

TEST_F(Dealer, GivesAnExtraHeadStartIfAnyMachineHasAHeavyShare) {
  add_machines(1, 1, 10'000);
  add_machines(4, 4, 20'000);
  deal(5'000);
  EXPECT_EQ(dealing.extra_head_start, 0s);
  deal(15'000);
  EXPECT_EQ(dealing.extra_head_start, 1s);
}

TEST_F(Dealer, DealsALightCrowdEvenly) {
  add_machines(5, 1, 10'000);
  add_machines(5, 4, 20'000);
  EXPECT_EQ(deal(10'000).deal, nullptr);
}

TEST_F(Dealer, DealsAnyCrowdEvenlyToHostsThatShareTheirCores) {
  add_machines(1, 4, 20'000, 72);
  for (const std::uint32_t phones : {72, 10'000, 30'000, 1'000'000}) {
    EXPECT_EQ(deal(phones).deal, nullptr) << phones;
  }
  EXPECT_LT(dealing.phones_that_fit, 4 * 20'000);
}

TEST_F(Dealer, TellsEachHostHowManyShareItsCores) {
  add_machines(2, 1, 20'000);
  deal(100);
  EXPECT_THAT(dealing.sharing, testing::IsEmpty());
  add_machines(1, 4, 20'000, 4);
  leave_out(std::array{3U}, machines);
  deal(100);
  EXPECT_THAT(dealing.sharing, testing::ElementsAre(1, 1, 3, 1, 3, 3));
}

TEST_F(Dealer, SparesRelaysAndTheHostBesideATower) {
  add_machines(100, 1, 20'000);
  machines[90].back_end = {{.role = RoleKind::kTower}};
  machines[90].speed.costs.encoding = 300ms;
  const PhoneAssignment dealt = deal(1'000'000);
  EXPECT_LT(dealt.seats(0), 0.9 * dealt.seats(99));
  EXPECT_LT(dealt.seats(90), 0.7 * dealt.seats(99));
}

TEST_F(Dealer, GivesTheRelayingOfAHostThatIsAwayToItsStandIn) {
  add_machines(100, 1, 20'000);
  leave_out(std::array{2U}, machines);
  const PhoneAssignment dealt = deal(1'000'000);
  EXPECT_THAT(dealing.left_out, testing::ElementsAre(2));
  EXPECT_EQ(dealt.seats(2), 0);
  EXPECT_LT(dealt.seats(99), 0.9 * dealt.seats(98));
}

TEST_F(Dealer, NeitherOverloadsAWeakHostNorLetsItLimitTheCrowd) {
  add_machines(9, 1, 100);
  add_machines(1, 1, 10);
  for (std::uint32_t phones = 10; phones < 1000; phones += 13) {
    const PhoneAssignment dealt = deal(phones);
    const bool accepted = phones <= dealing.phones_that_fit;
    EXPECT_TRUE(accepted || phones > 400) << phones;
    for (std::uint32_t host = 0; accepted && host < hosts; ++host) {
      EXPECT_LE(dealt.seats(host), host < 9 ? 90 : 9) << phones;
    }
  }
  EXPECT_THAT(dealing.limit, testing::HasSubstr("with 10.0 cores"));
}

TEST_F(Dealer, AnswersAsALocalRunDoesIfAllNodesShareOneMachine) {
  std::size_t accepted = 0;
  std::size_t refused = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    Random random(Stream::kPlanSearch, {seed});
    const auto up_to = [&](double most) -> std::uint32_t {
      return std::pow(most, random.uniform());
    };
    hosts = up_to(40);
    const std::uint32_t receivers = up_to(400);
    Scenario scenario{.packet_bytes = 1400,
                      .budget = up_to(5000),
                      .groups = {{.name = "all", .phones = hosts * up_to(10'000)}}};
    scenario.segment_ms = 2000 / up_to(100);
    scenario.deadline_ms = 20 * up_to(50);
    const Duration phone = up_to(20'000) * 1us;
    const Costs costs{.phone = {phone, to_seconds(phone) * 1000 / scenario.segment_ms},
                      .planning = up_to(1e6) * 1us,
                      .encoding = up_to(1e6) * 1us,
                      .receiver = {up_to(3000) * 1us},
                      .dearest_phone = 2 * phone,
                      .dearest_lone_phone = 5 * phone};
    const double cores = up_to(32);
    machines = {{{cores, costs}, std::vector<std::uint32_t>(hosts)}};
    std::iota(machines[0].hosts.begin(), machines[0].hosts.end(), 0);
    std::vector<Node>& back_end = machines[0].back_end;
    back_end.insert(back_end.end(), kStores, {.role = RoleKind::kStore});
    back_end.insert(back_end.end(), kTowers, {.role = RoleKind::kTower});
    back_end.insert(back_end.end(), kCollectors, {.role = RoleKind::kCollector});

    const Sizing local = size_for({cores, 1ULL << 50U}, scenario, costs, {hosts, receivers});
    dealing = deal_phones(scenario, hosts, receivers, machines);
    ASSERT_NEAR(dealing.phones_that_fit, local.phones_that_fit, 1) << seed << ": " << local.limit;
    accepted += local.phones_that_fit >= scenario.phones() ? 1 : 0;
    refused += local.phones_that_fit == 0 ? 1 : 0;
  }
  EXPECT_GT(accepted, 100);
  EXPECT_GT(refused, 100);
}

TEST_F(Dealer, RefusesASlowTowerOnAMachineOfItsOwn) {
  add_machines(4, 8, 20'000);
  machines.push_back({{8, {.encoding = 900ms}}, {}, {{.role = RoleKind::kTower, .index = 1}}});
  deal(4);
  EXPECT_EQ(dealing.phones_that_fit, 0);
  EXPECT_THAT(dealing.limit, testing::ContainsRegex("tower-2.*to encode"));
  machines.back().speed.costs = {.planning = 1100ms};
  deal(4);
  EXPECT_THAT(dealing.limit, testing::ContainsRegex("tower-2.*to plan"));
}

TEST_F(Dealer, GivesNoPhonesToAMachineThatItsReceiversWouldFill) {
  add_machines(3, 1, 20'000);
  machines[1].speed.costs.receiver.block = 20ms;
  EXPECT_EQ(deal(3000).seats(1), 0);
  EXPECT_GE(dealing.phones_that_fit, 3000);
}

TEST_F(Dealer, TakesFewerReceiversOnlyIfTheCrowdDoesNotFit) {
  add_machines(1, 3, 50);
  Scenario scenario{.budget = 1000, .groups = {{.name = "all", .phones = 100}}};
  scenario.spread_ms = 950;
  machines[0].speed.costs.receiver.block = 700us;
  EXPECT_EQ(best_receivers_per_host(scenario, 1, 40, machines), 40);
  machines[0].speed.costs.dearest_phone = 23ms;
  EXPECT_EQ(best_receivers_per_host(scenario, 1, 40, machines), 3);
}

TEST_F(Dealer, NoTimingSwaysTheReceiversOfACrowdThatDoesNotFit) {
  const Scenario scenario{.budget = 1000, .groups = {{.name = "all", .phones = 100'000'000}}};
  for (const auto& [cores, hosts_each, expected] :
       {std::tuple(2, 3, 1), {1, 1, 1}, {8, 2, 4}, {32, 2, 21}, {64, 1, 40}}) {
    machines.clear();
    hosts = 0;
    add_machines(1, cores, 20'000, hosts_each);
    for (Duration block = 10us; block < 5ms; block *= 2) {
      machines[0].speed.costs.receiver.block = block;
      EXPECT_EQ(best_receivers_per_host(scenario, hosts, 40, machines), expected) << cores;
    }
  }
}

// V62
TEST_F(Dealer, RefusesRestartsThatHostsCouldNotMakeInTimeAsALocalRunDoes) {
  add_machines(1, 2, 20'000, 8);
  const auto accepts = [&](std::uint32_t segment_ms, std::uint32_t restarted, double apart_s) {
    Scenario scenario{
        .packet_bytes = 1400, .budget = 30, .groups = {{.name = "all", .phones = 80}}};
    scenario.segments = 1000;
    scenario.segment_ms = scenario.deadline_ms = segment_ms;
    scenario.spread_ms = 0;
    for (std::uint32_t host = 0; host < restarted; ++host)
      scenario.faults.push_back(
          {.node = "host-" + std::to_string(host + 1), .at_s = 1 + host * apart_s});
    const bool fits = deal_phones(scenario, hosts, 1, machines).phones_that_fit > 0;
    const Sizing local =
        size_for({2, 1'000'000'000'000}, scenario, machines[0].speed.costs, {hosts, 1});
    EXPECT_EQ(local.phones_that_fit > 0, fits) << local.limit;
    return fits;
  };
  EXPECT_TRUE(accepts(60, 0, 0));
  EXPECT_FALSE(accepts(60, 1, 0));
  EXPECT_TRUE(accepts(100, 1, 0));
  EXPECT_FALSE(accepts(100, 4, 0));
  EXPECT_FALSE(accepts(200, 8, 0.01));
  EXPECT_TRUE(accepts(200, 8, 0.5));
  EXPECT_TRUE(accepts(1000, 8, 0));
}

// Q939. On real hosts, the first took four segments to resume, and the second was kept.
TEST_F(Dealer, CountsTheSearchesOfTheHostsWhoseRelaysAllRestart) {
  add_machines(1, 8, 20'000, 190);
  const auto accepts = [&](Range restarted) {
    Scenario scenario{
        .packet_bytes = 1400, .budget = 30, .groups = {{.name = "all", .phones = 380}}};
    scenario.segments = 14;
    scenario.spread_ms = 0;
    for (std::uint64_t host = restarted.begin; host < restarted.end; ++host)
      scenario.faults.push_back({.node = "host-" + std::to_string(host + 1), .at_s = 4});
    return deal_phones(scenario, hosts, 1, machines).phones_that_fit > 0;
  };
  EXPECT_FALSE(accepts({0, 76}));
  EXPECT_TRUE(accepts({190 - 78, 190}));
  EXPECT_TRUE(accepts({0, 8}));
}

// V63
TEST_F(Dealer, LeavesRoomOnlyWhereTheScenarioRestartsTheBackEnd) {
  add_machines(2, 2, 20'000);
  machines[0].back_end.push_back({.role = RoleKind::kStore, .index = 0});
  machines[1].back_end.push_back({.role = RoleKind::kStore, .index = 1});
  Scenario scenario{
      .packet_bytes = 1400, .budget = 1000, .groups = {{.name = "all", .phones = 40'000}}};
  scenario.segments = 10;
  scenario.faults = {{.node = "store-1", .at_s = 1}};
  const PhoneAssignment dealt{40'000, hosts, 40, deal_phones(scenario, hosts, 40, machines).deal};
  EXPECT_NEAR(1.0 * dealt.seats(0) / dealt.seats(1), 0.5, 0.03);
}

TEST_F(Dealer, ByDefaultOnlyHostsThatShareNoCoreStandIn) {
  choice = {StandInUse::kAuto};
  add_machines(1, 4, 20'000, 3);
  add_machines(1, 1, 20'000);
  machines[1].is_guessed = true;
  deal(100);
  EXPECT_THAT(dealing.rooms, testing::IsEmpty());

  machines[1].is_guessed = false;
  leave_out(std::array{0U}, machines);
  deal(100);
  EXPECT_THAT(dealing.machines, testing::ElementsAre(0, 1, 1, 3));
  ASSERT_EQ(dealing.rooms.size(), 4);
  EXPECT_EQ(dealing.rooms[0].phones, 0);
  EXPECT_NEAR(dealing.rooms[1].phones, 39'000, 1000);
  EXPECT_NEAR(dealing.rooms[3].phones, 19'000, 1000);

  choice = {StandInUse::kAlways};
  deal(100);
  EXPECT_THAT(dealing.machines, testing::IsEmpty());
  EXPECT_EQ(dealing.rooms.size(), 4);

  choice = {StandInUse::kNever};
  deal(100);
  EXPECT_THAT(dealing.rooms, testing::IsEmpty());
}

TEST_F(Dealer, AMachineThatCouldKeepNoTimeOffersNoRoom) {
  choice = {StandInUse::kAuto};
  add_machines(3, 1, 20'000);
  machines[1].speed.costs.dearest_phone = 2s;
  deal(3000);
  EXPECT_EQ(dealing.rooms[1].phones, 0);
  EXPECT_LT(dealing.phones_that_fit, 20'000);
}

TEST_F(Dealer, WithStandInsAMachineThatWasTimedAsSlowIsNoFullerThanOthers) {
  choice = {StandInUse::kAuto};
  add_machines(48, 5, 30'000);
  for (std::uint32_t slow = 0; slow < 6; ++slow)
    machines[8UL * slow].speed.costs.phone.cores *= 1.2 + 0.1 * slow;
  const PhoneAssignment dealt = deal(5'000'000);
  EXPECT_GE(dealing.phones_that_fit, 5'000'000);
  for (std::uint32_t host = 0; host < hosts; ++host)
    EXPECT_NEAR(1.0 * dealt.seats(host) / dealing.rooms[host].phones, 5e6 / all_room(), 0.01);
}

TEST_F(Dealer, WithStandInsNoMachineKeepsTheLuckOfItsTiming) {
  choice = {StandInUse::kAuto};
  add_machines(20, 6, 40'000);
  for (ClusterMachine& machine : machines) machine.speed.costs.phone.yardstick = 25us;
  machines[0].speed.costs.phone = {12us, 12e-6, 12us};
  machines[1].speed.costs.phone = {22us, 22e-6, 25us};
  machines[2].speed.costs.phone = {22us, 22e-6, 22us};
  machines[3].speed.costs.phone = {30us, 30e-6, 25us};
  const PhoneAssignment dealt = deal(2'000'000);
  const auto against_the_usual = [&](std::uint32_t host) {
    return 1.0 * dealt.seats(host) / dealt.seats(19);
  };
  EXPECT_NEAR(against_the_usual(0), 1.25, 0.03);
  EXPECT_NEAR(to_seconds(dealing.rooms[0].yardstick), 20e-6, 1e-8);
  EXPECT_NEAR(against_the_usual(1), 1, 0.03);
  EXPECT_NEAR(against_the_usual(2), 25.0 / 22, 0.03);
  EXPECT_NEAR(against_the_usual(3), 25.0 / 30, 0.03);
}

TEST_F(Dealer, FromTenMachinesOnItFillsFourFifthsOfTheRoomThatTheyTrust) {
  choice = {StandInUse::kAuto};
  add_machines(9, 4, 20'000);
  while (machines.size() < 120) {
    add_machines(1, 4, 20'000);
    deal(20'000'000);
    const double fitted = dealing.phones_that_fit * dealing.sure_share;
    EXPECT_GE(fitted, 0.72 * all_room()) << hosts;
    deal(fitted);
    EXPECT_GE(dealing.phones_that_fit, fitted) << hosts;
  }
}

TEST_F(Dealer, AnAcceptedCrowdOutlivesAnyLossOfTheChosenShare) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(Stream::kPlanSearch, {seed});
    machines.clear();
    hosts = 0;
    const std::uint32_t count = 2 + random.below(40);
    while (machines.size() < count)
      add_machines(1, 1 + random.below(8), 10'000 + random.below(20'000), 1 + random.below(3));
    const std::uint32_t lost = 1 + random.below(count - 1);
    choice = {StandInUse::kAuto, 1.0 * lost / count};
    deal(20'000'000);
    const std::uint32_t phones = 0.98 * dealing.phones_that_fit;
    const PhoneAssignment dealt = deal(phones);
    ASSERT_GE(dealing.phones_that_fit, phones) << seed;

    std::ranges::sort(machines, std::greater(), [&](const ClusterMachine& machine) {
      return dealing.rooms[machine.hosts[0]].phones * machine.hosts.size();
    });
    double spare = 0;
    for (std::uint32_t index = 0; index < count; ++index) {
      for (const std::uint32_t host : machines[index].hosts) {
        const double offered =
            std::floor(StandInRules().fill * StandInRules().trust * dealing.rooms[host].phones);
        EXPECT_LE(dealt.seats(host), offered) << seed;
        spare += (index < lost ? 0 : offered) - dealt.seats(host);
      }
    }
    EXPECT_GE(spare, 0) << seed;
  }
}

TEST_F(Dealer, OfAFewMachinesOneMayBeLostAndAnotherTimedByLuck) {
  choice = {StandInUse::kAuto};
  add_machines(2, 1, 20'000);
  deal(100'000);
  EXPECT_NEAR(dealing.phones_that_fit / all_room(), 0.4275, 0.001);
  EXPECT_DOUBLE_EQ(dealing.sure_share, 0.5);
  EXPECT_THAT(dealing.limit, testing::HasSubstr("1 of its 2 machines lost"));

  choice.survive = 0;
  deal(100'000);
  EXPECT_NEAR(dealing.phones_that_fit / all_room(), 0.855, 0.01);
  EXPECT_NEAR(dealing.sure_share, 0.75, 0.001);
}

TEST_F(Dealer, TheCrowdFittedToTwoUnequalMachinesFollowsTheirRoomAndHasAHeadStart) {
  choice = {StandInUse::kAuto};
  add_machines(1, 1, 30'000);
  add_machines(1, 1, 60'000);
  deal(1'000'000);
  const PhoneAssignment dealt = deal(dealing.phones_that_fit * dealing.sure_share);
  EXPECT_NEAR(1.0 * dealt.seats(1) / dealt.seats(0), 2, 0.1);
  EXPECT_EQ(dealing.extra_head_start, 1s);
  deal(2000);
  EXPECT_EQ(dealing.extra_head_start, 0s);
}

TEST_F(Dealer, ACrowdFittedToTwoCoresStillFitsAtHalfTheirSpeed) {
  add_machines(1, 2, 20'000);
  deal(1'000'000);
  const double fitted = dealing.phones_that_fit * dealing.sure_share;
  machines[0].speed.costs.phone.cores *= 2;
  deal(1'000'000);
  EXPECT_NEAR(dealing.phones_that_fit, fitted, fitted / 100);
}

TEST_F(Dealer, OneMachineCannotSurviveItsLossButItsHostsCan) {
  add_machines(1, 32, 20'000, 100);
  choice = {StandInUse::kAuto, 0.33};
  deal(100);
  EXPECT_EQ(dealing.phones_that_fit, 0);
  EXPECT_THAT(dealing.remedy, testing::HasSubstr("--survive 0"));

  choice.when = StandInUse::kAlways;
  deal(1'000'000);
  EXPECT_NEAR(dealing.phones_that_fit / all_room(), 0.95 * 0.67, 0.001);
  EXPECT_EQ(dealing.sure_share, sure_share(32));
}

}  // namespace
}  // namespace layercast
