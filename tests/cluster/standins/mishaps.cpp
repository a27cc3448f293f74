#include "cluster/standins/mishaps.h"

#include <algorithm>
#include <utility>

namespace layercast {
namespace {

using namespace std::chrono_literals;
using Strike = std::function<void(SimulatedMatch&)>;
using Prepare = std::function<void(MatchSetup&)>;
using enum Mishap::Kind;

constexpr Duration kForGood = 1000s;
constexpr double kTenth = 0.1;
constexpr double kThird = 1.0 / 3;

Duration within(SimulatedMatch& match, Duration length) {
  return from_seconds(to_seconds(length) * match.random().uniform());
}

Strike lose(double share) {
  return [share](SimulatedMatch& match) {
    for (const std::uint32_t host : match.draw_hosts(share)) match.vanish(host);
  };
}

Strike to_a_tenth(const std::function<void(SimulatedMatch&, std::uint32_t)>& strike) {
  return [strike](SimulatedMatch& match) {
    for (const std::uint32_t host : match.draw_hosts(kTenth)) strike(match, host);
  };
}

// The second comes up to that much later.
Strike then(const Strike& first, Duration gap, const Strike& second) {
  return [=](SimulatedMatch& match) {
    first(match);
    match.after(within(match, gap), [second, &match] { second(match); });
  };
}

Strike deafen(std::uint32_t collectors, double share) {
  return [=](SimulatedMatch& match) {
    for (std::uint32_t collector = 0; collector < collectors; ++collector) {
      for (const std::uint32_t host : match.draw_hosts(share)) {
        match.sever(host, collector, kForGood);
      }
    }
  };
}

// Each host is heard by two collectors, and no collector hears all.
void deafen_each_to_a_third(SimulatedMatch& match) {
  for (std::uint32_t host = 0; host < match.setup().hosts; ++host) {
    match.sever(host, match.random().below(kCollectors), kForGood);
  }
}

Strike stop(std::uint32_t collectors) {
  return [=](SimulatedMatch& match) {
    for (std::uint32_t one = 0; one < collectors; ++one) match.stop_collector(one);
  };
}

Strike restart(std::uint32_t collectors) {
  return [=](SimulatedMatch& match) {
    for (std::uint32_t one = 0; one < collectors; ++one) match.start_collector(one, 1500ms);
  };
}

Strike delay(std::uint32_t collectors, Duration lag) {
  return [=](SimulatedMatch& match) {
    for (std::uint32_t one = 0; one < collectors; ++one) match.delay_collector(one, lag);
  };
}

void pause_a_collector(SimulatedMatch& match) { match.pause_collector(0, within(match, 4s)); }

void cut_off_a_collector(SimulatedMatch& match) {
  for (std::uint32_t host = 0; host < match.setup().hosts; ++host) match.sever(host, 0, 2s);
}

// The zone keeps its collector and loses the towers.
void cut_a_zone(SimulatedMatch& match) {
  constexpr Duration kLength = 4s;
  const std::vector<std::uint32_t> hosts = match.draw_hosts(1);
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    if (i % 3 != 0) {
      match.sever(hosts[i], 0, kLength);
      continue;
    }
    match.sever(hosts[i], 1, kLength);
    match.sever(hosts[i], 2, kLength);
    match.starve(hosts[i], kLength);
  }
}

// A tenth at a time, so that some have guests by then.
void restart_in_turns(SimulatedMatch& match) {
  const std::vector<std::uint32_t> hosts = match.draw_hosts(3 * kTenth);
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    const Duration turn = 2s * static_cast<int>(i % 3);
    match.after(turn, [&match, host = hosts[i]] { match.say_goodbye(host); });
    match.after(turn + 1s, [&match, host = hosts[i]] { match.start(host); });
  }
}

Strike to_some_stand_ins(const std::function<void(SimulatedMatch&, std::uint32_t)>& strike) {
  return [strike](SimulatedMatch& match) {
    const std::vector<std::uint32_t> stand_ins = match.stand_ins();
    const std::size_t count = std::min<std::size_t>(stand_ins.size(), match.setup().hosts / 20);
    for (std::size_t i = 0; i < count; ++i) strike(match, stand_ins[i * stand_ins.size() / count]);
  };
}

Strike later(Duration wait, const Strike& strike) {
  return [=](SimulatedMatch& match) { match.after(wait, [strike, &match] { strike(match); }); };
}

void start_the_joiners(SimulatedMatch& match) {
  const MatchSetup& setup = match.setup();
  for (std::uint32_t i = 0; i < setup.joiners; ++i) match.start(setup.hosts + i);
}

// Hosts of one size, so that what is lost is known.
Prepare filled_to(double load) {
  return [load](MatchSetup& setup) {
    setup.load = load;
    setup.spread_of_seats = 0;
  };
}

Prepare with_frame(Duration frame) {
  return [frame](MatchSetup& setup) { setup.frame = frame; };
}

std::vector<Mishap> list_mishaps() {
  const Strike nothing = [](SimulatedMatch&) {};
  const Strike tenth = lose(kTenth);
  const auto and_a_tenth = [&](const Strike& first) { return then(first, 1500ms, tenth); };
  const Strike slow_for_a_while = to_a_tenth([](SimulatedMatch& match, std::uint32_t host) {
    match.slow(host, 0.2 + 0.5 * match.random().uniform());
    match.after(4s, [&match, host] { match.slow(host, 1); });
  });
  const Strike restart_later = to_a_tenth([](SimulatedMatch& match, std::uint32_t host) {
    match.kill(host);
    match.after(within(match, 4s), [&match, host] { match.start(host); });
  });
  const Strike hamper_for_a_while = to_a_tenth([](SimulatedMatch& match, std::uint32_t host) {
    match.hamper(host, 0.4 * match.random().uniform());
    match.after(4s, [&match, host] { match.hamper(host, 1); });
  });
  const Strike stutter = to_a_tenth([](SimulatedMatch& match, std::uint32_t host) {
    match.stutter(host, 200ms + within(match, 800ms), 5s);
  });
  const Prepare roomy = filled_to(0.6);

  return {
      {"Calm", kHarmless, nothing},
      {"CalmAndFull", kHarmless, nothing, filled_to(0.95)},
      {"OneCollectorHearsMost", kHarmless, deafen(1, 0.3)},
      {"OneCollectorHearsFew", kHarmless, deafen(1, 0.95)},
      {"NoCollectorHearsAll", kHarmless, deafen_each_to_a_third},
      {"OneCollectorRestarts", kHarmless, restart(1)},
      {"AllCollectorsRestart", kHarmless, restart(kCollectors)},
      {"OneCollectorPauses", kHarmless, pause_a_collector},
      {"OneCollectorIsCutOff", kHarmless, cut_off_a_collector},

      {"OneVanishes", kCovered, lose(0)},
      {"ATenthVanish", kCovered, tenth},
      {"ATenthVanishWhenFull", kCovered, tenth, filled_to(0.83)},
      {"AThirdVanish", kCovered, lose(kThird), roomy},
      {"OneOfTwoVanishes", kCovered, lose(0),
       [](MatchSetup& setup) {
         filled_to(0.45)(setup);
         setup.hosts = 2;
       }},
      {"AMachineOfManyVanishes", kCovered,
       [](SimulatedMatch& match) {
         for (std::uint32_t host = 0; host < match.setup().hosts_on_a_machine; ++host) {
           match.vanish(host);
         }
       },
       [](MatchSetup& setup) { setup.hosts_on_a_machine = setup.hosts / 10; }},
      {"OneOnASharedMachineVanishes", kCovered, lose(0),
       [](MatchSetup& setup) { setup.hosts_on_a_machine = setup.hosts / 2; }},
      {"ShortSegments", kCovered, tenth, with_frame(250ms)},
      {"LongSegments", kCovered, tenth, with_frame(4s)},
      {"ATenthRestart", kCovered, restart_later},
      {"ATenthSayGoodbye", kCovered, to_a_tenth(&SimulatedMatch::say_goodbye)},
      {"RollingRestart", kCovered, restart_in_turns},
      {"ATenthPause", kCovered, to_a_tenth([](SimulatedMatch& match, std::uint32_t host) {
         match.pause(host, within(match, 4s));
       })},
      {"ATenthAreCutOff", kCovered, to_a_tenth([](SimulatedMatch& match, std::uint32_t host) {
         match.cut_off(host, within(match, 4s));
       })},
      {"ATenthLoseTheFeed", kCovered,
       to_a_tenth([](SimulatedMatch& match, std::uint32_t host) { match.starve(host, 4s); })},
      {"AZoneIsCutOff", kCovered, cut_a_zone, roomy},
      {"ATenthSlowForAWhile", kCovered, slow_for_a_while},
      {"ATenthSlowUnseen", kCovered, hamper_for_a_while},
      {"ATenthSlowUnseenForGood", kCovered,
       to_a_tenth([](SimulatedMatch& match, std::uint32_t host) { match.hamper(host, 0.3); }),
       roomy,
       /*leaves_more_guests=*/true},
      {"ATenthStutter", kCovered, stutter},
      {"StandInsStutter", kCovered,
       then(tenth, {}, later(3s, to_some_stand_ins([](SimulatedMatch& match, std::uint32_t host) {
                               match.stutter(host, 1s, 5s);
                             }))),
       roomy},
      {"StandInsOverrateThemselves", kCovered,
       then(tenth, {}, later(3s, to_some_stand_ins([](SimulatedMatch& match, std::uint32_t host) {
                               match.hamper(host, 0.61);
                             }))),
       roomy},
      {"AThirdVanishAndATenthSlow", kCovered,
       then(lose(kThird), {},
            to_a_tenth([](SimulatedMatch& match, std::uint32_t host) { match.slow(host, 0.5); })),
       filled_to(0.55), /*leaves_more_guests=*/true},
      {"OnlyJoinersHaveRoom", kCovered, then(start_the_joiners, {}, later(1s, tenth)),
       [](MatchSetup& setup) {
         filled_to(0.95)(setup);
         setup.joiners = setup.hosts / 7 + 1;
       }},
      {"StandInsVanishLater", kCovered,
       then(tenth, {}, later(3s, to_some_stand_ins(&SimulatedMatch::vanish))), roomy},
      {"OnePercentLoss", kCovered, tenth, [](MatchSetup& setup) { setup.loss = 0.01; }},
      {"FarApart", kCovered, tenth, [](MatchSetup& setup) { setup.delay = 25ms; }},
      {"WithOneCollectorLost", kCovered, and_a_tenth(stop(1))},
      {"WithTwoCollectorsLost", kCovered, and_a_tenth(stop(2))},
      {"AndThenTheFirstCollector", kCovered, then(tenth, 1s, stop(1))},
      {"WithOneRestarting", kCovered, and_a_tenth(restart(1))},
      {"WithOnePaused", kCovered, and_a_tenth(pause_a_collector)},
      {"WithOneLagging", kCovered, and_a_tenth(delay(1, 300ms))},
      {"WithOneFarBehind", kCovered, and_a_tenth(delay(1, 2s))},
      {"WithAllLagging", kCovered, and_a_tenth(delay(kCollectors, 150ms))},
      // Each message takes up to 25 ms more.
      {"WithAll200MsAway", kCovered, and_a_tenth(delay(kCollectors, 175ms))},
      {"WithOneHearingMost", kCovered, and_a_tenth(deafen(1, 0.3))},
      {"WithOneHearingFew", kCovered, and_a_tenth(deafen(1, 0.95))},
      {"WithNoneHearingAll", kCovered, and_a_tenth(deafen_each_to_a_third), roomy,
       /*leaves_more_guests=*/true},
      {"RestartsWithNoneHearingAll", kCovered, then(deafen_each_to_a_third, 1s, restart_later),
       roomy},
      {"SlowWithOneHearingMost", kCovered, then(deafen(1, 0.3), 1s, slow_for_a_while)},

      {"StandInsVanishAtOnce", kCompound, then(tenth, 1500ms, lose(0.05)), roomy},
      {"WithAllFarBehind", kCompound, and_a_tenth(delay(kCollectors, 300ms))},
      {"WithAllOverASecondBehind", kTooSlow, and_a_tenth(delay(kCollectors, 600ms))},
      {"WithAllRestarting", kCompound, and_a_tenth(restart(kCollectors))},
      {"FivePercentLoss", kCompound, tenth, [](MatchSetup& setup) { setup.loss = 0.05; }},
  };
}

}  // namespace

const std::vector<Mishap>& mishaps() {
  static const std::vector<Mishap> all = list_mishaps();
  return all;
}

MatchFigures play(const Mishap& mishap, MatchSetup setup) {
  mishap.prepare(setup);
  setup.length = kLengthOfAMishap;
  SimulatedMatch match(std::move(setup));
  match.after(7s + within(match, 1s), [&] { mishap.strike(match); });
  return match.run();
}

std::uint32_t segments_allowed_out(Duration frame) { return std::max<std::int64_t>(2, 2s / frame); }

}  // namespace layercast
