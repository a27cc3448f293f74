#include "cluster/control/sizing/trial_segment.h"

#include <algorithm>
#include <deque>
#include <future>

#include "cluster/receiver/player.h"
#include "cluster/receiver/timetable.h"

namespace layercast::inline control {
namespace {

struct TrialReceiver {
  TrialReceiver(const RunSettings& settings, std::uint32_t host, ByteView ring_memory)
      : share{settings.assignment(), host % settings.hosts},
        ring(ring_memory),
        results(ResultTable::bytes_for(settings)),
        table(results, settings),
        player(settings, share, ring, table) {}

  void play(std::uint32_t segment) {
    for (Pass pass = player.begin(segment); !pass.is_over();) player.play_cohort(pass);
  }

  PhoneShare share;
  RingReader ring;
  AlignedBytes results;
  ResultTable table;
  Player player;
};

}  // namespace

void publish(const EncodedSegment& segment, RingWriter& ring) {
  const SegmentAir air = segment.air();
  for (std::uint32_t slot = 0; slot < air.slots.size(); ++slot) {
    ring.write(air.segment, slot, segment.packet(slot));
  }
}

PhoneCost time_segment(const Scenario& scenario, const EncodedSegment& segment,
                       const TrialSize& size) {
  const SegmentAir air = segment.air();
  const RunSettings settings{
      .id = air.run, .scenario = scenario, .hosts = std::max(1U, scenario.phones() / size.phones)};
  const RingShape shape{1, scenario.budget, scenario.packet_bytes};
  AlignedBytes memory(shape.bytes());
  RingWriter ring(memory, shape, {});
  // The run is yet to begin, so no phone is late.
  ring.announce({.origin = BootClock::now() + std::chrono::hours(1)});
  std::deque<TrialReceiver> receivers;
  std::uint32_t phones = 0;
  for (std::uint32_t host = 0; host < size.threads; ++host) {
    phones += receivers.emplace_back(settings, host, memory).share.phones();
  }

  publish(segment, ring);
  const Duration before = process_cpu_time();
  std::vector<std::future<void>> others;
  for (std::size_t i = 1; i < receivers.size(); ++i) {
    others.push_back(
        std::async(std::launch::async, &TrialReceiver::play, &receivers[i], air.segment));
  }
  receivers[0].play(air.segment);
  for (std::future<void>& other : others) other.get();
  const Release work{scenario.times().opening(0), (process_cpu_time() - before) / phones};
  return {work.cpu, cores_needed(scenario.times(), {&work, 1})};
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

}  // namespace layercast::inline control
