#include "cluster/standins/simulated_match.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToFindTheFeed = 300ms;
constexpr Duration kTimeToRunDry = 1s;
constexpr Duration kFirstOpening = 1s;
constexpr Duration kClocksApart = 1000s;

Homes draw_homes(const MatchSetup& setup, Random& random) {
  Homes homes{.run = 7};
  for (std::uint32_t host = 0; host < setup.hosts; ++host) {
    const double size = 1 + setup.spread_of_seats * (2 * random.uniform() - 1);
    homes.seats.push_back(static_cast<std::uint32_t>(std::round(setup.seats * size)));
    homes.machines.push_back(host / setup.hosts_on_a_machine);
  }
  return homes;
}

}  // namespace

SimulatedMatch::SimulatedMatch(MatchSetup setup)
    : setup_(std::move(setup)),
      homes_(draw_homes(setup_, random_)),
      record_(agenda_, homes_, setup_.hosts + setup_.joiners, setup_.frame,
              kFirstOpening + up_to(setup_.frame),
              std::bind_front(&SimulatedMatch::end_turn, this)),
      hosts_(setup_.hosts + setup_.joiners) {
  for (std::uint32_t collector = 0; collector < kCollectors; ++collector) {
    start_collector(collector, {});
  }
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
    const bool joins = host >= setup_.hosts;
    hosts_[host].full_speed = (joins ? setup_.seats : homes_.seats[host]) / setup_.load;
    if (!joins) start(host);
  }
}

std::vector<std::uint32_t> SimulatedMatch::draw_hosts(double share) {
  std::vector<std::uint32_t> drawn(setup_.hosts);
  std::iota(drawn.begin(), drawn.end(), 0);
  for (std::uint32_t left = setup_.hosts; left > 1; --left) {
    std::swap(drawn[left - 1], drawn[random_.below(left)]);
  }
  drawn.resize(std::max(1L, std::lround(share * setup_.hosts)));
  return drawn;
}

std::vector<std::uint32_t> SimulatedMatch::stand_ins() const {
  std::vector<std::uint32_t> numbers;
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
    if (hosts_[host].process && hosts_[host].guests > 0) numbers.push_back(host);
  }
  return numbers;
}

void SimulatedMatch::start(std::uint32_t host) {
  Host& one = hosts_[host];
  vanish(host);
  one.clock = up_to(kClocksApart);
  one.timings.fill(static_cast<std::uint32_t>(one.full_speed * one.share_of_speed));
  one.process.emplace(homes_, host, random_.next(), one.timings[0],
                      Instant(one.clock + agenda_.now()), setup_.rules);
  slow(host, one.share_of_speed);
  on_host(host, up_to(setup_.rules.beat), [this, host] { tick(host); });
  on_host(host, kTimeToFindTheFeed, [this, host] {
    record_.note_out(host, false);
    set_able(host, true);
  });
}

void SimulatedMatch::vanish(std::uint32_t host) {
  Host& one = hosts_[host];
  one.process.reset();
  ++one.life;
  one.wakes = {};
  one.backlog.clear();
  one.guests = 0;
  record_.note_out(host, true);
}

void SimulatedMatch::kill(std::uint32_t host) {
  vanish(host);
  for (std::uint32_t collector = 0; collector < kCollectors; ++collector) {
    for (const Duration delay : delays(host, collector, &Way::last_up)) {
      on_collector(collector, delay, [this, host, collector] {
        if (std::optional<Decider>& decider = collectors_[collector].process) decider->lose(host);
      });
    }
  }
}

void SimulatedMatch::say_goodbye(std::uint32_t host) {
  on_host(host, {}, [this, host] { set_able(host, false); });
  on_host(host, 500ms, [this, host] { kill(host); });
}

void SimulatedMatch::pause(std::uint32_t host, Duration length) {
  hosts_[host].wakes = std::max(hosts_[host].wakes, agenda_.now() + length);
  record_.note_speed(host, 0);
  on_host(host, length, [this, host] { slow(host, hosts_[host].share_of_speed); });
}

void SimulatedMatch::slow(std::uint32_t host, double share_of_speed) {
  Host& one = hosts_[host];
  one.share_of_speed = share_of_speed;
  if (agenda_.now() >= one.wakes)
    record_.note_speed(host, one.full_speed * share_of_speed * one.unseen_share);
}

void SimulatedMatch::hamper(std::uint32_t host, double share_of_speed) {
  hosts_[host].unseen_share = share_of_speed;
  slow(host, hosts_[host].share_of_speed);
}

void SimulatedMatch::stutter(std::uint32_t host, Duration period, Duration length) {
  for (Duration time{}; time < length; time += period) {
    after(time, [this, host] {
      record_.note_stop(host);
      pause(host, 100ms);
    });
  }
}

void SimulatedMatch::starve(std::uint32_t host, Duration length) {
  if (length <= kTimeToRunDry) return;
  on_host(host, kTimeToRunDry, [this, host] { set_able(host, false); });
  if (length > 2 * kTimeToRunDry) {
    on_host(host, 2 * kTimeToRunDry, [this, host] { record_.note_out(host, true); });
  }
  on_host(host, length + kTimeToFindTheFeed, [this, host] {
    record_.note_out(host, false);
    set_able(host, true);
  });
}

// What it plays during a long cut may never be reported.
void SimulatedMatch::cut_off(std::uint32_t host, Duration length) {
  for (std::uint32_t collector = 0; collector < kCollectors; ++collector) {
    sever(host, collector, length);
  }
  if (length > kTimeToRunDry) record_.note_out(host, true);
  starve(host, length);
}

void SimulatedMatch::start_collector(std::uint32_t collector, Duration linking) {
  Collector& one = collectors_[collector];
  stop_collector(collector);
  one.clock = up_to(kClocksApart);
  one.process.emplace(homes_, collector, Instant(one.clock + agenda_.now()), setup_.rules);
  for (Host& host : hosts_) {
    Way& way = host.ways[collector];
    way.opens = std::max(way.opens, agenda_.now() + up_to(linking));
    way.turn = up_to(300ms);
  }
  on_collector(collector, up_to(setup_.rules.review), [this, collector] { review(collector); });
}

void SimulatedMatch::stop_collector(std::uint32_t collector) {
  Collector& one = collectors_[collector];
  one.process.reset();
  ++one.life;
  one.wakes = Duration::min();
}

void SimulatedMatch::pause_collector(std::uint32_t collector, Duration length) {
  collectors_[collector].wakes = agenda_.now() + length;
}

void SimulatedMatch::delay_collector(std::uint32_t collector, Duration lag) {
  collectors_[collector].lag = lag;
}

void SimulatedMatch::sever(std::uint32_t host, std::uint32_t collector, Duration length) {
  Duration& opens = hosts_[host].ways[collector].opens;
  opens = std::max(opens, agenda_.now() + length + up_to(500ms));
}

MatchFigures SimulatedMatch::run() {
  agenda_.run_until(setup_.length);
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
    const std::optional<StandIn>& process = hosts_[host].process;
    if (process && process->beat({}).is_able) {
      figures_.guests += process->guests().count();
    } else {
      figures_.homeless += homes_.seats_of(host);
    }
  }
  figures_.outages = record_.outages();
  return figures_;
}

void SimulatedMatch::on_host(std::uint32_t host, Duration delay, Agenda::Event event) {
  agenda_.after(delay, [this, host, life = hosts_[host].life, due = std::move(event)] {
    Host& one = hosts_[host];
    if (one.life != life || !one.process) return;
    if (agenda_.now() < one.wakes) return one.backlog.push_back(due);
    wake(host);
    due();
  });
}

void SimulatedMatch::wake(std::uint32_t host) {
  for (const Agenda::Event& event : std::exchange(hosts_[host].backlog, {})) {
    if (hosts_[host].process) event();
  }
}

void SimulatedMatch::on_collector(std::uint32_t collector, Duration delay, Agenda::Event event) {
  const std::uint64_t life = collectors_[collector].life;
  agenda_.after(delay, [this, collector, life, due = std::move(event)] {
    const Collector& one = collectors_[collector];
    if (one.life != life || !one.process) return;
    if (agenda_.now() < one.wakes) return on_collector(collector, one.wakes - agenda_.now(), due);
    due();
  });
}

std::vector<Duration> SimulatedMatch::delays(std::uint32_t host, std::uint32_t collector,
                                             Duration Way::*last) {
  Way& way = hosts_[host].ways[collector];
  if (agenda_.now() < way.opens || random_.uniform() < mangling_) return {};
  Duration delay = setup_.delay + up_to(4 * setup_.delay) + collectors_[collector].lag;
  for (Duration timeout = 200ms; random_.uniform() < setup_.loss; timeout *= 2) delay += timeout;
  way.*last = std::max(way.*last, agenda_.now() + delay);
  std::vector<Duration> copies{way.*last - agenda_.now()};
  if (random_.uniform() < mangling_) copies.push_back(delay + up_to(3s));
  return copies;
}

void SimulatedMatch::send_up(std::uint32_t host, std::uint32_t collector,
                             const std::string& bytes) {
  for (const Duration delay : delays(host, collector, &Way::last_up)) {
    on_collector(collector, delay,
                 [this, host, collector, bytes] { arrive_up(host, collector, bytes); });
  }
}

void SimulatedMatch::arrive_up(std::uint32_t host, std::uint32_t collector,
                               const std::string& bytes) {
  Collector& one = collectors_[collector];
  if (const Duration read = one.wakes + hosts_[host].ways[collector].turn; agenda_.now() < read) {
    return on_collector(collector, read - agenda_.now(),
                        [this, host, collector, bytes] { arrive_up(host, collector, bytes); });
  }
  if (!one.process) return;
  const Duration began = setup_.stopwatch();
  one.process->hear(host, parse_stand_in_message(bytes), Instant(one.clock + agenda_.now()));
  figures_.deciding[collector] += setup_.stopwatch() - began;
}

std::uint32_t SimulatedMatch::take_timing(std::uint32_t number) {
  Host& host = hosts_[number];
  const double error =
      random_.uniform() < setup_.strays ? 0.1 : 1 + setup_.noise * (2 * random_.uniform() - 1);
  const auto timing = static_cast<std::uint32_t>(host.full_speed * host.share_of_speed * error);
  host.timings = {timing, host.timings[0], host.timings[1]};
  return timing;
}

void SimulatedMatch::tick(std::uint32_t host) {
  Host& one = hosts_[host];
  if (!one.process) return;
  one.process->note_speed(take_timing(host), Instant(one.clock + agenda_.now()));
  beat(host);
  on_host(host, setup_.rules.beat, [this, host] { tick(host); });
}

void SimulatedMatch::end_turn(std::uint32_t host, const PlayedTurn& turn) {
  on_host(host, {}, [this, host, turn] {
    Host& one = hosts_[host];
    if (!one.process) return;
    const Instant now(one.clock + agenda_.now());
    const HostBeat before = one.process->beat(now);
    const std::uint32_t places = one.process->own_places();
    one.process->note_turn(turn, now);
    if (one.process->beat(now) != before || one.process->own_places() != places) beat(host);
  });
}

void SimulatedMatch::set_able(std::uint32_t host, bool is_able) {
  Host& one = hosts_[host];
  if (!one.process) return;
  one.process->set_able(is_able, Instant(one.clock + agenda_.now()));
  beat(host);
}

void SimulatedMatch::receive(std::uint32_t number, const std::string& bytes) {
  Host& host = hosts_[number];
  if (!host.process) return;
  const Instant now(host.clock + agenda_.now());
  const StandInMessage message = parse_stand_in_message(bytes);
  if (const auto* order = std::get_if<GuestOrder>(&message)) {
    if (host.process->obey(*order, now)) beat(number);
    return;
  }
  const std::string passed_on = serialize(std::get<Vouch>(message).received_at(now));
  for (std::uint32_t collector = 0; collector < kCollectors; ++collector) {
    send_up(number, collector, passed_on);
  }
}

void SimulatedMatch::beat(std::uint32_t number) {
  Host& host = hosts_[number];
  if (!host.process) return;
  const StandIn& process = *host.process;
  const std::uint64_t guests = process.guests().count();
  figures_.moves += guests - std::min(guests, std::exchange(host.guests, guests));
  if (guests > 0 && homes_.seats_of(number) + guests > std::ranges::max(host.timings)) {
    ++figures_.breaches;
  }
  for (const SeatStretch& stretch : process.guests().stretches()) {
    const std::uint32_t size = setup_.hosts_on_a_machine;
    if (number < setup_.hosts && stretch.home / size == number / size) ++figures_.breaches;
  }
  record_.note_phones(number, process.own_places(), process.guests());

  const std::string bytes = serialize(process.beat(Instant(host.clock + agenda_.now())));
  for (std::uint32_t collector = 0; collector < kCollectors; ++collector) {
    send_up(number, collector, bytes);
  }
}

void SimulatedMatch::review(std::uint32_t number) {
  Collector& collector = collectors_[number];
  if (!collector.process) return;
  const Duration began = setup_.stopwatch();
  const std::vector<MessageToHost> messages =
      collector.process->review(Instant(collector.clock + agenda_.now()));
  std::vector<std::string> all_bytes;
  all_bytes.reserve(messages.size());
  for (const MessageToHost& one : messages) all_bytes.push_back(serialize(one.message));
  const Duration took = setup_.stopwatch() - began;
  figures_.deciding[number] += took;
  figures_.longest_review = std::max(figures_.longest_review, took);

  auto next_bytes = all_bytes.begin();
  for (const MessageToHost& one : messages) {
    const std::uint32_t host = one.host;
    const std::string& bytes = *next_bytes++;
    if (std::holds_alternative<GuestOrder>(one.message)) {
      ++figures_.orders;
      figures_.last_order = agenda_.now();
    }
    for (const Duration delay : delays(host, number, &Way::last_down)) {
      on_host(host, delay, [this, host, bytes] { receive(host, bytes); });
    }
  }
  on_collector(number, setup_.rules.review, [this, number] { review(number); });
}

}  // namespace layercast
