#include "cluster/control/sizing/trial_segment.h"

#include <algorithm>
#include <deque>
#include <future>

#include "cluster/receiver/player.h"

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
  const Duration cpu = (process_cpu_time() - before) / phones;
  return {cpu, to_seconds(cpu) / to_seconds(scenario.times().frame_length())};
}

Duration time_dearest_phone(const Scenario& scenario, const EncodedSegment& segment) {
  constexpr std::uint32_t kPhonesOfAGroup = 8;
  Phones phones(scenario);
  phones.tune(segment.air());
  const auto time = [&](std::uint32_t phone) {
    const Duration before = process_cpu_time();
    phones.play(phone);
    return process_cpu_time() - before;
  };
  Duration dearest{};
  for (const Group& group : scenario.groups) {
    for (std::uint32_t i = 0; i < std::min(group.phones, kPhonesOfAGroup); ++i) {
      // A record must be set twice, since the machine may have been at fault.
      const Duration once = time(group.first_phone + i);
      if (once > dearest) dearest = std::clamp(time(group.first_phone + i), dearest, once);
    }
  }
  return dearest;
}

}  // namespace layercast::inline control
