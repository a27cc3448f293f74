#include "cluster/control/sizing/trial_segment.h"

#include <algorithm>
#include <deque>
#include <future>
#include <utility>

#include "cluster/receiver/lean_heap.h"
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

Duration time_phone(Phones& phones, std::uint32_t phone) {
  const Duration before = process_cpu_time();
  phones.play(phone);
  return process_cpu_time() - before;
}

std::uint32_t dearest_phone(const Scenario& scenario, const EncodedSegment& segment) {
  constexpr std::uint32_t kPhonesOfAGroup = 8;
  Phones phones(scenario);
  phones.tune(segment.air());
  std::pair<Duration, std::uint32_t> dearest{};
  for (const Group& group : scenario.groups) {
    for (std::uint32_t i = 0; i < std::min(group.phones, kPhonesOfAGroup); ++i) {
      const std::uint32_t phone = group.first_phone + i;
      // A record must be set twice, since the machine may have been at fault.
      if (const Duration once = time_phone(phones, phone); once > dearest.first)
        dearest = std::max(dearest, {std::min(once, time_phone(phones, phone)), phone});
    }
  }
  return dearest.second;
}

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

Duration time_dearest_phone(const Scenario& scenario, const EncodedSegment& segment,
                            Scratch scratch) {
  const std::uint32_t phone = dearest_phone(scenario, segment);
  const auto time_as_first = [&] {
    Phones phones(scenario, chosen_kernel(), scratch);
    phones.tune(segment.air());
    LeanHeap::trim();  // A receiver of few phones gives its pages back after each segment.
    return time_phone(phones, phone);
  };
  return std::min(time_as_first(), time_as_first());
}

}  // namespace layercast::inline control
