#include "cluster/sizing/trial_segment.h"

#include <algorithm>
#include <deque>
#include <future>

#include "cluster/feed/timing.h"
#include "cluster/receiver/player.h"
#include "cluster/receiver/timetable.h"

namespace layercast::inline sizing {
namespace {

// On each thread. More would only take memory.
constexpr std::uint32_t kMostReceivers = 64;

// What a process pays to sleep, wake and find the caches cold.
constexpr Duration kWakeUp = std::chrono::microseconds(50);

struct TrialReceiver {
  TrialReceiver(const RunSettings& settings, const PhoneShare& its_share, ByteView ring_memory)
      : share(its_share),
        ring(ring_memory),
        results(ResultTable::bytes_for(settings)),
        table(results, settings),
        player(settings, share, ring, table) {}

  PhoneShare share;
  RingReader ring;
  AlignedBytes results;
  ResultTable table;
  Player player;
};

using TrialHost = std::deque<TrialReceiver>;

// Returns the CPU time that it took.
Duration look(TrialHost& host, std::uint32_t segment, Patience patience) {
  const Duration before = thread_cpu_time();
  for (TrialReceiver& receiver : host) {
    receiver.player.tune(segment, patience);
    receiver.player.play(0, receiver.share.phones());
  }
  return thread_cpu_time() - before + std::ssize(host) * kWakeUp;
}

}  // namespace

PhoneCost time_segment(const Scenario& scenario, const EncodedSegment& segment,
                       const TrialSize& size) {
  const SegmentAir air = segment.air();
  const std::uint32_t receivers =
      std::clamp(size.phones / size.phones_per_receiver, 1U, kMostReceivers);
  const std::uint32_t sample =
      std::min<std::uint64_t>(size.phones, std::uint64_t{receivers} * size.phones_per_receiver);
  const RunSettings settings{.id = air.run,
                             .scenario = scenario,
                             .hosts = std::max(1U, scenario.phones() / sample),
                             .receivers_per_host = std::min(receivers, scenario.phones())};
  const RingShape shape{1, scenario.budget, scenario.packet_bytes};
  AlignedBytes memory(shape.bytes());
  RingWriter ring(memory, shape, {});
  // The run is yet to begin, so no phone is late.
  ring.announce({.origin = BootClock::now() + std::chrono::hours(1)});
  std::vector<TrialHost> hosts(size.threads);
  std::uint32_t phones = 0;
  for (std::uint32_t host = 0; host < size.threads; ++host) {
    for (std::uint32_t receiver = 0; receiver < settings.receivers_per_host; ++receiver) {
      const PhoneShare share{settings.assignment(), host % settings.hosts, receiver};
      phones += hosts[host].emplace_back(settings, share, memory).share.phones();
    }
  }

  const Timeline timeline = scenario.timeline();
  const Duration end = timeline.block_end(0);
  // A host releases slots in steps, and a receiver that wakes may find the other nodes on its core.
  const Duration lag = std::min(kBundlePeriod / 2, timeline.margin() / 4);
  std::vector<Release> work;
  PhoneCost cost;
  std::uint32_t slot = 0;
  for (Duration now{}; now < end;) {
    now = std::min(end, next_look(scenario, size.phones_per_receiver, 0, now));
    for (; slot < scenario.budget && timeline.start_of_slot(timeline.run_slot({0, slot})) <= now;
         ++slot) {
      ring.write(air.segment, slot, segment.packet(slot));
    }
    const Patience patience = now < end ? Patience::kWait : Patience::kLastChance;
    std::vector<std::future<Duration>> others;
    for (TrialHost& host : std::span(hosts).subspan(1))
      others.push_back(std::async(std::launch::async, look, std::ref(host), air.segment, patience));
    Duration cpu = look(hosts[0], air.segment, patience);
    for (std::future<Duration>& other : others) cpu += other.get();
    work.push_back({now + lag, cpu / phones});
    cost.cpu += work.back().cpu;
  }
  cost.cores = cores_needed(scenario.times(), work);
  return cost;
}

double cores_needed(const SegmentTimes& times, std::span<const Release> work) {
  // Longer intervals than these only come closer to the mean over a frame.
  Duration total{};
  for (const Release& release : work) total += release.cpu;
  double cores = to_seconds(total) / to_seconds(times.frame_length());
  for (const Release& first : work) {
    Duration due{};
    for (const Release& release : work) {
      // Earlier segments whose like work also falls in the interval count too.
      if (release.at >= first.at)
        due += release.cpu * (1 + (release.at - first.at) / times.frame_length());
    }
    cores = std::max(cores, to_seconds(due) / to_seconds(times.deadline(0) - first.at));
  }
  return cores;
}

}  // namespace layercast::inline sizing
