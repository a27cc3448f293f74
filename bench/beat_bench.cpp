// The CPU time that beats cost a collector over real links: the kernel, TLS, the parser and the
// decider. The hosts share another thread, and one host's keys.
#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include <atomic>
#include <deque>
#include <thread>

#include "cluster/standins/decider.h"
#include "cluster/standins/stand_in.h"
#include "os/machine.h"
#include "os/thread_usage.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr const char* kService = "beats";
constexpr std::uint32_t kSeats = 1000;

// They dial a few at a time. Their beats are spread evenly, and those of each `clump` go together.
void play_hosts(const TestCluster& cluster, const Homes& homes, const StandInRules& rules,
                Duration clump, std::atomic<bool>& all_linked, const std::stop_token& stop) {
  Loop loop;
  Network network(loop, cluster.directory.keys_of("host-1"));
  std::vector<std::unique_ptr<Link>> links;
  std::deque<StandIn> hosts;
  for (std::uint32_t host = 0; host < homes.seats.size(); ++host) {
    links.push_back(network.dial(cluster.node("collector-1"), kService, {}));
    links.back()->keep_alive_sparingly();
    hosts.emplace_back(homes, host, host, 2 * kSeats, BootClock::now(), rules)
        .set_able(true, BootClock::now());
    if (host % 4 == 3) ensure(loop.run_until([&] { return links.back()->is_open(); }, kPatience));
  }
  all_linked = true;
  const Instant start = BootClock::now();
  std::int64_t sent = 0;
  const Subscription beats = loop.every(clump, [&] {
    const Instant now = BootClock::now();
    for (; sent < (now - start) * std::ssize(hosts) / rules.beat; ++sent) {
      const std::size_t host = sent % hosts.size();
      hosts[host].note_speed(2 * kSeats, now);
      links[host]->send(serialize(hosts[host].beat(now)));
    }
  });
  loop.run_until([&] { return stop.stop_requested(); }, 10 * kPatience);
}

void measure(std::uint32_t host_count, Duration length, Duration clump, const StandInRules& rules) {
  allow_links_to(2 * std::size_t{host_count});
  TestCluster cluster;
  TestNode collector(cluster, "collector-1");
  const Homes homes{.run = 1, .seats = std::vector<std::uint32_t>(host_count, kSeats)};
  Decider decider(homes, 0, BootClock::now(), rules);
  std::vector<std::unique_ptr<Link>> links;
  std::uint64_t beats = 0;
  const Subscription service = collector.network.serve(kService, [&](std::unique_ptr<Link> link) {
    const std::uint32_t host = links.size() % host_count;
    link->set_handlers({.received = [&, host](std::string_view bytes) {
      ++beats;
      decider.hear(host, parse_stand_in_message(bytes), BootClock::now());
    }});
    links.push_back(std::move(link));
  });
  const Subscription reviews = cluster.loop.every(rules.review, [&] {
    for (const MessageToHost& one : decider.review(BootClock::now())) {
      links[one.host]->send(serialize(one.message));
    }
  });

  std::atomic<bool> all_linked = false;
  const std::jthread hosts([&](const std::stop_token& stop) {
    play_hosts(cluster, homes, rules, clump, all_linked, stop);
  });
  ensure(cluster.loop.run_until([&] { return all_linked.load(); }, 10 * kPatience));
  cluster.loop.run_until([] { return false; }, 2s);
  for (int round = 0; round < 3; ++round) {
    beats = 0;
    const Duration before = thread_usage().running;
    cluster.loop.run_until([] { return false; }, length);
    fmt::print("{} links, {:.0f} beats a second: {:.1f}% of a core\n", links.size(),
               static_cast<double>(beats) / to_seconds(length),
               100 * to_seconds(thread_usage().running - before) / to_seconds(length));
  }
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  std::uint32_t hosts = 1000;
  std::uint32_t seconds = 4;
  std::uint32_t beat_ms = 250;
  std::uint32_t clump_us = 50;
  CLI::App app("Measures what beats cost a collector.");
  app.add_option("--hosts", hosts)->check(CLI::Range(1U, layercast::kMaxHosts));
  app.add_option("--seconds", seconds, "Of each of three rounds")->check(CLI::PositiveNumber);
  app.add_option("--beat-ms", beat_ms)->check(CLI::PositiveNumber);
  app.add_option("--clump-us", clump_us, "Beats within this time are sent together")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  layercast::measure(hosts, std::chrono::seconds(seconds), std::chrono::microseconds(clump_us),
                     {.beat = std::chrono::milliseconds(beat_ms)});
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
