// The real StandIn on every host and the real Decider on three collectors, in seeded virtual time.
// Every message goes through its bytes, and every process has a clock of its own. There is no feed:
// a host is able 300 ms after it has a way to one, and until it has been dry for a second.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/standins/decider.h"
#include "cluster/standins/playing_record.h"
#include "cluster/standins/stand_in.h"
#include "core/base/random.h"

namespace layercast {

struct MatchSetup {
  std::uint64_t seed = 0;
  std::uint32_t hosts = 30;
  // These have no seats, and are numbered after the others. Each waits for start().
  std::uint32_t joiners = 0;
  std::uint32_t hosts_on_a_machine = 1;
  // Each host has between half and one and a half times as many, and a speed to match.
  std::uint32_t seats = 200;
  double spread_of_seats = 0.5;
  // The share of its speed that a host's own seats take.
  double load = 0.8;
  Duration frame = std::chrono::seconds(1);
  Duration length = std::chrono::seconds(14);

  // Of a message, with up to four times as much again.
  Duration delay = std::chrono::milliseconds(5);
  // Links are TCP's: a loss holds up the link for 200 ms, and each further one for twice as long.
  double loss = 0;
  // A timing is off by up to this share, and so many of them are a stray tenth.
  double noise = 0.02;
  double strays = 0.001;

  StandInRules rules;
  // It times the deciders.
  std::function<Duration()> stopwatch = [] { return Duration(); };
};

struct MatchFigures {
  Outages outages;
  std::uint64_t orders = 0;
  // Phones, each time that a host took one as a guest.
  std::uint64_t moves = 0;
  // When the last order was sent.
  Duration last_order{};
  // On the hosts that are able at the end.
  std::uint64_t guests = 0;
  // The seats of the other hosts.
  std::uint64_t homeless = 0;
  // How often a host held a guest beyond the best of its last three timings, or of its own machine.
  std::uint64_t breaches = 0;
  std::array<Duration, kCollectors> deciding{};
  Duration longest_review{};
};

class SimulatedMatch {
 public:
  explicit SimulatedMatch(MatchSetup setup);

  const MatchSetup& setup() const { return setup_; }
  Random& random() { return random_; }
  // This share of the hosts with seats, or one.
  std::vector<std::uint32_t> draw_hosts(double share);
  std::vector<std::uint32_t> stand_ins() const;
  void after(Duration delay, Agenda::Event event) { agenda_.after(delay, std::move(event)); }

  // Hosts. One that is killed closes its links, and one that vanishes does not.
  void start(std::uint32_t host);
  void vanish(std::uint32_t host);
  void kill(std::uint32_t host);
  void say_goodbye(std::uint32_t host);
  void pause(std::uint32_t host, Duration length);
  void slow(std::uint32_t host, double share_of_speed);
  // In a way that its probe cannot see.
  void hamper(std::uint32_t host, double share_of_speed);
  // It stands still for a moment, once in every `period` for that long.
  void stutter(std::uint32_t host, Duration period, Duration length);
  // From the feed. The host plays on for the lead.
  void starve(std::uint32_t host, Duration length);
  // From the feed and all collectors.
  void cut_off(std::uint32_t host, Duration length);

  // Collectors. After a start, the hosts link up over that time.
  void start_collector(std::uint32_t collector, Duration linking);
  void stop_collector(std::uint32_t collector);
  void pause_collector(std::uint32_t collector, Duration length);
  // In each direction.
  void delay_collector(std::uint32_t collector, Duration lag);

  // Links. One that is severed takes up to half a second more to come back.
  void sever(std::uint32_t host, std::uint32_t collector, Duration length);
  // Worse than TCP: it loses this share of the messages, and repeats as many up to 3 s later.
  void mangle(double share) { mangling_ = share; }

  MatchFigures run();

 private:
  struct Way {
    Duration opens{};
    Duration last_up{};
    Duration last_down{};
    // How long a collector that wakes takes to come to this link.
    Duration turn{};
  };

  struct Host {
    std::optional<StandIn> process;
    std::uint64_t life = 0;
    Duration clock{};
    Duration wakes{};
    std::vector<Agenda::Event> backlog;  // Until then.
    double full_speed = 0;
    double share_of_speed = 1;
    double unseen_share = 1;
    std::array<std::uint32_t, 3> timings{};
    std::uint64_t guests = 0;
    std::array<Way, kCollectors> ways;
  };

  struct Collector {
    std::optional<Decider> process;
    std::uint64_t life = 0;
    Duration clock{};
    Duration wakes{};
    Duration lag{};
  };

  Duration up_to(Duration most) { return from_seconds(to_seconds(most) * random_.uniform()); }
  // The event happens once the host is awake, unless its process has ended by then.
  void on_host(std::uint32_t host, Duration delay, Agenda::Event event);
  void wake(std::uint32_t host);
  void on_collector(std::uint32_t collector, Duration delay, Agenda::Event event);
  // For each copy of a message. None if the way is shut.
  std::vector<Duration> delays(std::uint32_t host, std::uint32_t collector, Duration Way::*last);
  void send_up(std::uint32_t host, std::uint32_t collector, const std::string& bytes);
  void arrive_up(std::uint32_t host, std::uint32_t collector, const std::string& bytes);

  std::uint32_t take_timing(std::uint32_t number);
  void tick(std::uint32_t host);
  void end_turn(std::uint32_t host, const PlayedTurn& turn);
  void set_able(std::uint32_t host, bool is_able);
  void receive(std::uint32_t number, const std::string& bytes);
  void beat(std::uint32_t number);
  void review(std::uint32_t number);

  const MatchSetup setup_;
  Random random_{Stream::kPlacement, {setup_.seed}};
  Agenda agenda_;
  const Homes homes_;
  PlayingRecord record_;
  std::vector<Host> hosts_;
  std::array<Collector, kCollectors> collectors_;
  double mangling_ = 0;
  MatchFigures figures_;
};

}  // namespace layercast
