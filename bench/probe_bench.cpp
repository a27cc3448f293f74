// What a host's probe of its speed reads beside receivers that play real phones, against what those
// really cost. Hold it to some cores, and start any neighbours once it has printed its first line.
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>
#include <CLI/CLI.hpp>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "cluster/control/sizing/room.h"
#include "cluster/host/speed/speed_probe.h"
#include "cluster/receiver/cohorts.h"
#include "cluster/standins/rules.h"
#include "core/base/error.h"
#include "core/phone/phone.h"
#include "core/scenario/load.h"
#include "core/scenario/source.h"
#include "os/thread_usage.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

struct Options {
  std::string scenario;
  std::vector<std::string> settings;
  double load = 0.8;
  std::uint32_t receivers = 1;
  std::uint32_t hosts = 1;
  std::uint32_t seconds = 10;
  bool each_beat = false;
};

struct Work {
  std::atomic<std::int64_t> phones;
  std::atomic<std::int64_t> cpu_ns;
};

// So many phones each second, or as many as there is time for.
[[noreturn]] void receive(const Scenario& scenario, const EncodedSegment& segment,
                          std::uint32_t phones, Work& work) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + 1);
  Phones crowd(scenario);
  crowd.tune(segment.air());
  const std::uint32_t stride = stride_among(scenario.phones());
  std::vector<std::uint32_t> cohort(kLargestCohort);
  std::uint32_t next = 0;
  for (Instant end = BootClock::now() + 1s;; end += 1s) {
    for (std::uint32_t played = 0; played < phones && BootClock::now() < end;
         played += kLargestCohort) {
      for (std::uint32_t& phone : cohort) phone = next = (next + stride) % scenario.phones();
      const Duration before = thread_cpu_time();
      crowd.play(cohort);
      work.cpu_ns += (thread_cpu_time() - before).count();
      work.phones += kLargestCohort;
    }
    std::this_thread::sleep_for(end - BootClock::now());
  }
}

void print_spread(const char* name, std::vector<double> values) {
  if (values.empty()) return;
  std::ranges::sort(values);
  const auto at = [&](double share) {
    return values[static_cast<std::size_t>(share * static_cast<double>(values.size() - 1))];
  };
  fmt::print("{:<22} least {:.2f}, tenth {:.2f}, median {:.2f}, most {:.2f}\n", name, at(0),
             at(0.1), at(0.5), at(1));
}

void measure(const Options& options) {
  constexpr int kHostNiceness = 5;
  setpriority(PRIO_PROCESS, 0, kHostNiceness);
  const Planner planner(
      load_scenario({.file = options.scenario, .settings = options.settings}).scenario);
  const Scenario& scenario = planner.scenario();
  const DearestPlans plans = dearest_plans(planner);
  const MachineSpeed speed = measure_speed(scenario, plans, {scenario.phones(), 1}, std::nullopt);
  const PhoneCost& timed = speed.costs.phone;
  const double room = speed.cores / timed.cores;
  fmt::print("{:.2f} cores, {:.1f} µs a phone, {:.1f} µs a yardstick\n", speed.cores,
             to_seconds(timed.cpu) * 1e6, to_seconds(timed.yardstick) * 1e6);
  std::fflush(stdout);

  // It has no seats, so it sheds nothing extra. One more host is elsewhere.
  const std::uint32_t hosts = options.hosts;
  RunSettings settings{.hosts = hosts + 1, .sharing = std::vector(hosts + 1, hosts)};
  settings.scenario.groups.emplace_back();
  settings.rooms.assign(
      hosts + 1, {static_cast<std::uint32_t>(room / hosts), speed.cores / hosts, timed.yardstick});
  SpeedProbe probe(settings, 0);

  void* shared =
      mmap(nullptr, sizeof(Work), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ensure(shared != MAP_FAILED);
  Work& work = *new (shared) Work();
  const EncodedSegment segment(plans.for_the_crowd,
                               read_layers(scenario, plans.for_the_crowd.segment));
  for (std::uint32_t receiver = 0; receiver < options.receivers; ++receiver) {
    if (fork() == 0) receive(scenario, segment, options.load * room / options.receivers, work);
  }

  std::vector<double> readings;
  std::vector<double> speeds;
  std::vector<double> errors;
  const Duration cpu_before = process_cpu_time();
  const std::int64_t beats = options.seconds * 1s / StandInRules().beat;
  double played = 0;
  double phones_speed = 1;
  for (std::int64_t beat = 0; beat < beats; ++beat) {
    std::this_thread::sleep_for(StandInRules().beat);
    const double reading = readings.emplace_back(probe.measure() * hosts / room);
    const std::int64_t phones = work.phones.exchange(0);
    const Duration cpu(work.cpu_ns.exchange(0));
    played += static_cast<double>(phones);
    if (phones > 0 && cpu > Duration::zero()) {
      phones_speed = speeds.emplace_back(to_seconds(timed.cpu * phones) / to_seconds(cpu));
      errors.push_back(reading / phones_speed);
    }
    if (options.each_beat) fmt::print("{:.2f} {:.2f}\n", reading, phones_speed);
  }
  print_spread("reading, of the room", readings);
  print_spread("phones' speed on a CPU", speeds);
  print_spread("the first by the second", errors);
  fmt::print("played {:.2f} of the room; the probe took {:.2f}% of a core\n",
             played / room / options.seconds,
             100 * to_seconds(process_cpu_time() - cpu_before) / options.seconds);
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  layercast::Options options;
  CLI::App app("Compares a host's probe of its speed with real phones.");
  app.add_option("scenario", options.scenario, "With segments of 1 s")->required();
  app.add_option("--set", options.settings)->allow_extra_args(false);
  app.add_option("--load", options.load, "The share of the room that the receivers play");
  app.add_option("--receivers", options.receivers)->check(CLI::PositiveNumber);
  app.add_option("--hosts", options.hosts, "They share the cores")->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_flag("--each-beat", options.each_beat, "Print each reading, and the phones' speed");
  CLI11_PARSE(app, argc, argv);
  layercast::measure(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
