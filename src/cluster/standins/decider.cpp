#include "cluster/standins/decider.h"

#include <algorithm>
#include <queue>
#include <set>
#include <tuple>
#include <utility>

#include "core/base/bytes.h"
#include "core/base/error.h"

namespace layercast::inline standins {

Decider::Decider(const Homes& homes, std::uint32_t collector, Instant now,
                 const StandInRules& rules)
    : deal_(homes),
      rules_(rules),
      collector_(collector),
      hosts_(homes.seats.size()),
      homes_(homes.seats.size()),
      newcomer_at_(now) {}

void Decider::hear(std::uint32_t host, StandInMessage message, Instant now) {
  ensure(host < kMaxHosts);
  if (std::visit([](const auto& one) { return one.run; }, message) != deal_.run) return;
  if (auto* beat = std::get_if<HostBeat>(&message)) {
    hear_beat(host, std::move(*beat), now);
  } else if (auto* passed_on = std::get_if<Vouch>(&message)) {
    hear_vouch(host, std::move(*passed_on), now);
  } else {
    throw BadInput("a host gave an order");
  }
}

void Decider::hear_beat(std::uint32_t host, HostBeat beat, Instant now) {
  if (beat.plays > deal_.seats_of(host) || !deal_.allow(host, beat.guests)) {
    throw BadInput("a beat does not fit the run's deal");
  }
  if (host >= hosts_.size()) hosts_.resize(host + 1);
  if (!hosts_[host].was_ever_heard() && deal_.seats_of(host) > 0) newcomer_at_ = now;
  last_heard_ = host;
  hosts_[host].hear(std::move(beat), now, rules_);
}

// One that has restarted with an earlier clock is heard again once its last vouch has lapsed.
void Decider::hear_vouch(std::uint32_t courier, Vouch vouch, Instant now) {
  std::optional<Peer>& peer = vouches_.at(vouch.collector);
  if (peer && vouch.collector_time <= peer->vouch.collector_time) return;
  peer = Peer{std::move(vouch), now, courier};
}

void Decider::lose(std::uint32_t host) {
  if (host < hosts_.size()) hosts_[host].lose();
}

std::vector<MessageToHost> Decider::review(Instant now) {
  weigh_vouches(now);
  gather(now);
  for (std::uint32_t home = 0; home < homes_.size(); ++home) find_hole(home);
  const std::uint64_t needed = find_due_holes(now);

  std::uint64_t free_room = 0;
  if (needed > 0) {
    for (const std::uint32_t host : stand_ins())
      free_room += hosts_[host].free_room(/*with_reserve=*/false);
  }
  for (std::uint32_t home = 0; home < homes_.size(); ++home) release(home, needed > free_room);
  if (needed > 0) {
    for (const bool with_reserves : {false, true}) deal(&Home::abandoned, with_reserves);
    deal(&Home::hole, /*with_reserves=*/false);
  }
  for (std::uint32_t home = 0; home < homes_.size(); ++home) spare(home);

  std::vector<MessageToHost> messages;
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
    if (std::optional<GuestOrder> order = hosts_[host].issue(now + round_trip_)) {
      messages.push_back({host, std::move(*order)});
    }
  }
  vouch(now, messages);
  return messages;
}

// A collector is late only if another is quicker. If all lag, they must still hear of each other.
void Decider::weigh_vouches(Instant now) {
  std::optional<Duration> quickest;
  for (std::optional<Peer>& one : vouches_) {
    if (one && now - one->heard_at >= rules_.fresh) one.reset();
    if (one)
      quickest = std::min(one->vouch.round_trip, quickest.value_or(rules_.longest_round_trip));
  }
  round_trip_ = quickest.value_or(Duration::zero());
  for (std::uint32_t other = 0; other < kCollectors; ++other) {
    const std::optional<Peer>& one = vouches_.at(other);
    const bool is_heeded =
        other != collector_ && one && one->vouch.round_trip <= round_trip_ + rules_.vouch_life;
    peers_.at(other) = is_heeded ? one : std::nullopt;
  }
}

void Decider::gather(Instant now) {
  for (HostView& host : hosts_) host.look(now, rules_);
  for (Home& home : homes_) home.holdings.clear();
  for (const bool is_steady : {true, false}) {
    for (std::uint32_t number = 0; number < hosts_.size(); ++number) {
      const HostView& host = hosts_[number];
      if (!host.counts() || host.beat().is_steady != is_steady) continue;
      const GuestSeats claimed = host.beat().guests.without(host.beat().lapsed_guests);
      for (const SeatStretch& held : claimed.stretches()) {
        homes_[held.home].holdings.push_back({number, held.places, host.is_established()});
      }
      for (const SeatStretch& held : host.beat().guests.without(claimed).stretches()) {
        homes_[held.home].holdings.push_back({number, held.places, host.is_established(), true});
      }
      for (const SeatStretch& asked : host.asked().stretches()) {
        homes_[asked.home].holdings.push_back({number, asked.places, false});
      }
    }
  }
}

void Decider::find_hole(std::uint32_t number) {
  Home& home = homes_[number];
  const HostView& host = hosts_[number];
  const auto beyond_its_own = [&](bool carries) {
    return RangeSet(Range{carries ? host.beat().carries : 0, deal_.seats[number]});
  };
  home.hole = home.without_stand_in = beyond_its_own(host.counts());
  RangeSet unsure = beyond_its_own(host.is_established());
  for (const Holding& holding : home.holdings) {
    home.without_stand_in.remove(holding.places);
    if (holding.has_lapsed) continue;
    home.hole.remove(holding.places);
    if (holding.is_sure) unsure.remove(holding.places);
  }
  home.abandoned = home.without_stand_in;
  if (host.counts()) {
    home.abandoned.remove({0, std::uint64_t{host.beat().carries} + host.beat().lapsed_places});
  }
  home.is_covered = unsure.empty();
}

std::uint64_t Decider::find_due_holes(Instant now) {
  Duration wait{};
  for (std::uint32_t other = 0; other < collector_; ++other) {
    if (peers_.at(other)) wait += rules_.stagger + round_trip_;
  }
  // Thousands of hosts take many seconds to shake hands with a collector that has restarted.
  const bool is_mustering = now - newcomer_at_ < rules_.silence;

  std::uint64_t seats = 0;
  for (std::uint32_t number = 0; number < homes_.size(); ++number) {
    Home& home = homes_[number];
    const auto vouches = [number](const auto& peer) { return peer && peer->vouch.covers(number); };
    if (home.hole.empty() || std::ranges::any_of(peers_, vouches) ||
        (is_mustering && !hosts_[number].was_ever_heard())) {
      home.open_since.reset();
    } else if (!home.open_since) {
      home.open_since = now;
    }
    home.is_due = home.open_since && now - *home.open_since >= wait;
    if (home.is_due) seats += home.hole.count();
  }
  return seats;
}

// Those that can be given guests now.
std::vector<std::uint32_t> Decider::stand_ins() const {
  std::vector<std::uint32_t> numbers;
  for (std::uint32_t number = 0; number < hosts_.size(); ++number) {
    const HostView& host = hosts_[number];
    if (host.takes_orders() && host.is_established()) numbers.push_back(number);
  }
  return numbers;
}

// Unless it vouches for the home, a collector that hears only the released copy would deal that
// again, and again.
void Decider::release(std::uint32_t number, bool is_short) {
  const Home& home = homes_[number];
  if (home.holdings.empty() || !(home.is_covered || is_short)) return;
  const auto is_relied_on = [is_short](const HostView& host) {
    return host.is_established() && (is_short || host.beat().is_steady);
  };
  RangeSet kept;
  if (is_relied_on(hosts_[number])) kept.add(Range{0, hosts_[number].beat().carries});
  const auto release_doubled = [&](const Holding& holding) {
    HostView& host = hosts_[holding.host];
    if (!host.takes_orders()) return;
    const RangeSet doubled = RangeSet(holding.places).shared_with(kept);
    for (const Range places : doubled.ranges()) host.release({number, places});
  };
  for (const Holding& holding : home.holdings) {
    if (!holding.is_sure || holding.has_lapsed) continue;
    release_doubled(holding);
    if (is_relied_on(hosts_[holding.host])) kept.add(holding.places);
  }
  // A lapsed copy is not worth a probation, and it takes time from its host's other guests.
  for (const Holding& holding : home.holdings) {
    if (holding.is_sure && !holding.has_lapsed) kept.add(holding.places);
  }
  for (const Holding& holding : home.holdings) {
    if (holding.is_sure && holding.has_lapsed) release_doubled(holding);
  }
}

// From each home's last place down, so that a slow one can skip what is dealt. A host's speed may
// be read too high by some share of it, so it is the shares that are kept even. Hosts that have
// lately failed come last, or two of them could pass the same guests to and fro.
void Decider::deal(RangeSet Home::*part, bool with_reserves) {
  // Whether it is reliable, the share of its time that is free, and its number.
  using Offered = std::tuple<bool, double, std::uint32_t>;
  std::priority_queue<Offered> idlest;
  const auto offer = [&](std::uint32_t number) {
    const HostView& host = hosts_[number];
    if (const std::uint64_t room = host.free_room(with_reserves); room > 0)
      idlest.emplace(host.is_reliable(), 1.0 * room / (room + host.load()), number);
  };
  for (const std::uint32_t host : stand_ins()) offer(host);

  for (std::uint32_t number = 0; number < homes_.size(); ++number) {
    Home& home = homes_[number];
    const RangeSet& hole = home.*part;
    if (!home.is_due) continue;
    const std::uint64_t piece = divide_up(deal_.seats[number], rules_.pieces);
    std::vector<std::uint32_t> neighbours;
    while (!hole.empty() && !idlest.empty()) {
      const std::uint32_t host = std::get<std::uint32_t>(idlest.top());
      idlest.pop();
      if (!deal_.may_stand_in(host, number)) {
        neighbours.push_back(host);
        continue;
      }
      Range places = hole.ranges().back();
      places.begin =
          places.end - std::min({places.size(), piece, hosts_[host].free_room(with_reserves)});
      for (RangeSet* set : {&home.hole, &home.without_stand_in, &home.abandoned})
        set->remove(places);
      hosts_[host].give({number, places});
      offer(host);
    }
    for (const std::uint32_t host : neighbours) offer(host);
  }
}

// A home tries every place up to the last that nobody else has.
void Decider::spare(std::uint32_t number) {
  const Home& home = homes_[number];
  HostView& host = hosts_[number];
  if (!host.takes_orders() || !host.is_established()) return;
  const RangeSet& left = home.without_stand_in;
  const std::uint64_t places = left.empty() ? host.beat().carries : left.ranges().back().end;
  if (places < host.beat().plays || (places > host.beat().plays && home.is_due)) {
    host.have_play(places);
  }
}

// Through a few hosts in turn, and back the way that each other collector's came. That finds the
// hosts which two collectors share, if those are many of either's. Just after a cut, most that seem
// fresh may be out of reach, so the last that was heard takes one too.
void Decider::vouch(Instant now, std::vector<MessageToHost>& messages) {
  std::vector<std::uint32_t> fresh;
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
    if (hosts_[host].is_fresh()) fresh.push_back(host);
  }
  if (fresh.empty() || rules_.couriers == 0) return;
  std::set<std::uint32_t> couriers{last_heard_};
  ++reviews_;
  for (std::uint32_t i = 0; i < rules_.couriers; ++i) {
    couriers.insert(fresh[(reviews_ + i * fresh.size() / rules_.couriers) % fresh.size()]);
  }
  for (const std::optional<Peer>& peer : peers_) {
    if (peer && std::ranges::binary_search(fresh, peer->courier)) couriers.insert(peer->courier);
  }

  Vouch own{.run = deal_.run, .collector = collector_, .collector_time = now};
  for (std::uint32_t home = 0; home < homes_.size(); ++home) {
    if (homes_[home].is_covered) own.add(home);
  }
  for (const std::uint32_t host : couriers) {
    own.host_time = hosts_[host].host_time(now);
    messages.push_back({host, own});
  }
}

}  // namespace layercast::inline standins
