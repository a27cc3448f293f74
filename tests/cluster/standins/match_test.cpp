// What must hold of stand-ins, in virtual time. bench/stand_in_survey tries more seeds and hosts.
#include <gtest/gtest.h>

#include <algorithm>

#include "cluster/standins/mishaps.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

void expect_settled(const MatchFigures& figures) {
  EXPECT_EQ(figures.breaches, 0);
  EXPECT_EQ(figures.outages.at_the_end, 0);
}

void expect_as_promised(const Mishap& mishap, const MatchSetup& setup) {
  SCOPED_TRACE(mishap.name + ", seed " + std::to_string(setup.seed));
  const MatchFigures figures = play(mishap, setup);
  expect_settled(figures);
  if (mishap.kind == Mishap::Kind::kHarmless) {
    EXPECT_EQ(figures.moves, 0);
    EXPECT_EQ(figures.outages.outcomes, 0);
    return;
  }
  MatchSetup prepared = setup;
  mishap.prepare(prepared);
  const std::uint32_t faults = mishap.kind == Mishap::Kind::kCompound ? 2 : 1;
  if (mishap.kind != Mishap::Kind::kTooSlow) {
    EXPECT_LE(figures.outages.longest, faults * segments_allowed_out(prepared.frame));
  }
  EXPECT_GT(figures.moves, 0);
  if (!mishap.leaves_more_guests) {
    EXPECT_EQ(figures.guests, figures.homeless);
  }
}

const Mishap& mishap_named(const std::string& name) {
  return *std::ranges::find(mishaps(), name, &Mishap::name);
}

TEST(StandIns, KeepTheirPromisesInEachMishap) {
  for (const Mishap& mishap : mishaps()) {
    for (std::uint64_t seed = 0; seed < 3; ++seed) {
      expect_as_promised(mishap, {.seed = seed, .strays = 0});
    }
  }
}

TEST(StandIns, TakeOverFromATenthOf5000Hosts) {
  SimulatedMatch match({.hosts = 5000, .seats = 1000, .length = 6s});
  match.after(2s, [&] {
    for (const std::uint32_t host : match.draw_hosts(0.1)) match.vanish(host);
  });
  const MatchFigures figures = match.run();
  EXPECT_EQ(figures.breaches, 0);
  EXPECT_EQ(figures.outages.at_the_end, 0);
  EXPECT_LE(figures.outages.longest, 2);
  EXPECT_GE(figures.guests, figures.homeless);
  EXPECT_GT(figures.homeless, 400'000);
}

// It also shows that the simulation can tell.
TEST(StandIns, NeedTheVouchesWhenACollectorHearsOnlySomeHosts) {
  MatchSetup setup;
  setup.rules.couriers = 0;
  EXPECT_GT(play(mishap_named("OneCollectorHearsMost"), setup).moves, 0);
}

// It reads the last beats of the dead as if they were new.
TEST(StandIns, LoseNoGuestsToACollectorThatWakes) {
  SimulatedMatch match({.strays = 0});
  match.after(7s, [&] { match.pause_collector(0, 3s); });
  match.after(7500ms, [&] { match.vanish(0); });
  const MatchFigures figures = match.run();
  expect_settled(figures);
  EXPECT_EQ(figures.moves, figures.homeless);
}

TEST(StandIns, HelpAHostThatKeepsStoppingAfterAllHadHiccups) {
  SimulatedMatch match({.hosts = 3, .load = 0.1, .length = 42s, .strays = 0});
  for (const Duration time : {2s, 5s, 9s, 15s, 24s}) {
    for (std::uint32_t host = 0; host < 3; ++host) {
      match.after(time, [&match, host] { match.stutter(host, 1s, 1s); });
    }
  }
  match.after(27s, [&] { match.stutter(0, 400ms, 10s); });
  const MatchFigures figures = match.run();
  expect_settled(figures);
  EXPECT_GT(figures.moves, 0);
  EXPECT_LE(figures.outages.longest, 2);
}

TEST(StandIns, AreNoHelpWithoutCollectors) {
  SimulatedMatch match({.strays = 0});
  match.after(3s, [&] {
    for (std::uint32_t one = 0; one < kCollectors; ++one) match.stop_collector(one);
    match.vanish(0);
  });
  const MatchFigures figures = match.run();
  EXPECT_GE(figures.outages.longest, 9);
  EXPECT_EQ(figures.outages.at_the_end, figures.homeless);
}

TEST(StandIns, KeepTheirGuestsWhenAllCollectorsAreLost) {
  SimulatedMatch match({.strays = 0});
  match.after(3s, [&] { match.vanish(0); });
  for (std::uint32_t one = 0; one < kCollectors; ++one) {
    match.after(5s, [&match, one] { match.stop_collector(one); });
  }
  const MatchFigures figures = match.run();
  expect_settled(figures);
  EXPECT_LE(figures.outages.longest, 2);
}

TEST(StandIns, UseAllTheRoomAndNoMoreUntilHostsJoin) {
  for (const bool joins : {false, true}) {
    SimulatedMatch match(
        {.hosts = 20, .joiners = 8, .spread_of_seats = 0, .length = 18s, .noise = 0, .strays = 0});
    for (std::uint32_t host = 0; host < 8; ++host) {
      match.after(3s, [&match, host] { match.vanish(host); });
      if (joins) match.after(8s, [&match, host] { match.start(20 + host); });
    }
    const MatchFigures figures = match.run();
    EXPECT_EQ(figures.breaches, 0);
    // Twelve are left, each with 200 seats and 95% of the time for 250.
    EXPECT_EQ(figures.outages.at_the_end, joins ? 0 : 8 * 200 - 12 * 37);
    // All three collectors deal to a host that joins, and their copies stay for the probation.
    EXPECT_LT(figures.last_order, joins ? 15s : 5s);
  }
}

void strike_at_random(SimulatedMatch& match) {
  Random& random = match.random();
  const std::uint32_t host = random.below(match.setup().hosts);
  const std::uint32_t collector = random.below(kCollectors);
  const Duration length = from_seconds(3 * random.uniform());
  switch (random.below(9)) {
    case 0:
      match.vanish(host);
      return match.after(length, [&match, host] { match.start(host); });
    case 1:
      match.kill(host);
      return match.after(length, [&match, host] { match.start(host); });
    case 2:
      return match.pause(host, length);
    case 3:
      return match.cut_off(host, length);
    case 4:
      match.slow(host, random.uniform());
      return match.after(length, [&match, host] { match.slow(host, 1); });
    case 5:
      return match.start_collector(collector, length);
    case 6:
      return match.pause_collector(collector, length);
    case 7:
      match.delay_collector(collector, length / 4);
      return match.after(length, [&match, collector] { match.delay_collector(collector, {}); });
    default:
      for (const std::uint32_t one : match.draw_hosts(0.5)) match.sever(one, collector, length);
  }
}

// Faults overlap, room runs out, and messages are lost, repeated and out of order.
TEST(StandIns, NeverExceedTheRoomAndComeToRestAfterAnyStorm) {
  for (std::uint64_t seed = 0; seed < 80; ++seed) {
    SCOPED_TRACE(seed);
    // Timings that differ by more than the slack may make a full host shed guests at any time.
    const bool is_noisy = seed >= 40;
    SimulatedMatch match({.seed = seed % 40,
                          .hosts = 12,
                          .hosts_on_a_machine = 2,
                          .load = is_noisy ? 0.75 : 0.8,
                          .length = 33s,
                          .noise = is_noisy ? 0.05 : 0.02,
                          .strays = 0});
    match.after(2s, [&] { match.mangle(0.2); });
    for (int fault = 0; fault < 40; ++fault) {
      match.after(2s + 250ms * fault, [&] { strike_at_random(match); });
    }
    match.after(12s, [&] { match.mangle(0); });
    match.after(16s, [&] { match.vanish(0); });
    const MatchFigures figures = match.run();
    expect_settled(figures);
    EXPECT_EQ(figures.guests, figures.homeless);
    EXPECT_GT(figures.moves, figures.homeless);
    if (!is_noisy) {
      EXPECT_LT(figures.last_order, 28s);  // Two probations after the last take-over.
    }
  }
}

}  // namespace
}  // namespace layercast
