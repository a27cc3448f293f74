#include "cluster/control/deal/dealer.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "core/scenario/load.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

HostSpeed speed_of(double cores, double phones_per_core) {
  return {.cores = cores, .phone = {20us, 1 / phones_per_core}};
}

class Dealer : public testing::Test {
 protected:
  // Each has a machine of its own.
  void add_hosts(std::uint32_t count, const HostSpeed& speed) {
    for (std::uint32_t i = 0; i < count; ++i) {
      const auto index = static_cast<std::uint32_t>(speeds.size());
      layout.nodes.push_back({RoleKind::kHost, index, fmt::format("machine-{}", index)});
      speeds.emplace_back(speed);
    }
  }

  PhoneAssignment deal(std::uint32_t phones, std::optional<std::uint32_t> receivers = {}) {
    const Scenario scenario =
        load_scenario({.file = LAYERCAST_EXAMPLES "/kestrel-arena.toml", .phones = phones})
            .scenario;
    const Dealing dealing = deal_phones(scenario, layout, speeds, receivers, 300ms);
    sizing = dealing.sizing;
    return {phones, static_cast<std::uint32_t>(speeds.size()), sizing.receivers_per_host,
            std::make_shared<Deal>(dealing.hands)};
  }

  Layout layout;
  HostSpeeds speeds;
  Sizing sizing;
};

TEST_F(Dealer, DealsInProportionToSpeedAndCores) {
  add_hosts(11, speed_of(1, 20'000));
  add_hosts(1, speed_of(1, 10'000));
  add_hosts(1, speed_of(8, 20'000));
  const PhoneAssignment dealt = deal(200'000);
  EXPECT_GE(sizing.phones_that_fit, 200'000);
  EXPECT_NEAR(1.0 * dealt.seats(11) / dealt.seats(10), 0.5, 0.03);
  EXPECT_NEAR(1.0 * dealt.seats(12) / dealt.seats(10), 8, 0.4);
  EXPECT_GE(dealt.receivers(12), 8 * dealt.receivers(10));
}

TEST_F(Dealer, SparesRelaysAndTheHostsBesideATower) {
  add_hosts(100, speed_of(1, 20'000));
  layout.nodes.push_back({RoleKind::kTower, 0, "machine-90"});
  const PhoneAssignment dealt = deal(1'000'000);
  EXPECT_LT(dealt.seats(0), 0.9 * dealt.seats(99));
  EXPECT_LT(dealt.seats(90), 0.7 * dealt.seats(99));
}

TEST_F(Dealer, GivesTheRelayingOfAHostThatIsAwayToItsStandIn) {
  add_hosts(100, speed_of(1, 20'000));
  speeds[2].reset();
  const PhoneAssignment dealt = deal(1'000'000);
  EXPECT_THAT(dealt.left_out(), ElementsAre(2));
  EXPECT_EQ(dealt.seats(2), 0);
  EXPECT_EQ(sizing.hosts, 99);
  EXPECT_LT(dealt.seats(99), 0.9 * dealt.seats(98));
}

TEST_F(Dealer, GivesEachPhoneItsOwnReceiverWhereThoseChosenAreEnough) {
  add_hosts(5, speed_of(1, 20'000));
  add_hosts(5, speed_of(4, 20'000));
  EXPECT_EQ(deal(400, 40).most_phones_per_process(), 1);
  EXPECT_GE(sizing.phones_that_fit, 400);
}

TEST_F(Dealer, AWeakHostDoesNotLimitTheCrowd) {
  add_hosts(9, speed_of(1, 100));
  add_hosts(1, speed_of(1, 5));
  for (const std::optional<std::uint32_t> receivers : {std::optional(40U), {}}) {
    EXPECT_LT(deal(300, receivers).seats(9), 4);
    EXPECT_GE(sizing.phones_that_fit, 300);
  }
}

TEST_F(Dealer, AcceptsNoCrowdThatOverloadsAHost) {
  add_hosts(9, speed_of(1, 100));
  add_hosts(1, speed_of(1, 10));
  for (std::uint32_t phones = 10; phones < 1000; phones += 13) {
    const PhoneAssignment dealt = deal(phones);
    const bool accepted = phones <= sizing.phones_that_fit;
    EXPECT_TRUE(accepted || phones > 500) << phones;
    for (std::uint32_t host = 0; accepted && host < dealt.hosts; ++host) {
      EXPECT_LE(dealt.seats(host), host < 9 ? 80 : 8) << phones;
    }
  }
  EXPECT_LT(sizing.phones_that_fit, 800);
  EXPECT_THAT(sizing.limit, HasSubstr("10 hosts got 10.0 cores"));
}

TEST_F(Dealer, DealsEvenlyWhereNoHostHasRoom) {
  add_hosts(4, speed_of(0.001, 20'000));
  EXPECT_EQ(deal(400).seats(3), 100);
  EXPECT_EQ(sizing.phones_that_fit, 0);
}

}  // namespace
}  // namespace layercast
