#include "cluster/control/sizing/trial_segment.h"

#include <algorithm>
#include <deque>
#include <future>
#include <numeric>
#include <utility>

#include "cluster/host/speed/yardstick.h"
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
        player(settings, share, ring, table, Clocks::for_a_trial()) {}

  // The first quarter only warms it up, and lets the other threads begin. What a block costs
  // beside its phones is a ReceiverCost.
  void play(std::uint32_t segment) {
    constexpr std::uint32_t kCohortsToAYardstick = 8;
    Pass pass = player.begin(segment);
    while (pass.places() - pass.left() < pass.places() / 4)
      player.play_cohort(pass, BootClock::now());
    for (std::uint32_t step = 1; step <= pass.left(); ++step)
      timed_phones.push_back(share.phone_at(pass.place_after(step)));
    while (!pass.is_over()) {
      const Duration before = thread_cpu_time();
      for (std::uint32_t i = 0; i < kCohortsToAYardstick && !pass.is_over(); ++i)
        player.play_cohort(pass, BootClock::now());
      cpu += thread_cpu_time() - before;
      yardsticks.push_back(yardstick.time());
    }
  }

  PhoneShare share;
  RingReader ring;
  AlignedBytes results;
  ResultTable table;
  Player player;
  Yardstick yardstick;
  std::vector<Duration> yardsticks;
  std::vector<std::uint32_t> timed_phones;
  Duration cpu{};  // Of those.
};

Duration time_phone(Phones& phones, std::uint32_t phone) {
  const Duration before = process_cpu_time();
  phones.play(phone);
  return process_cpu_time() - before;
}

struct TimedPhone {
  Duration time{};
  std::uint32_t phone = 0;
  std::uint64_t seed = 0;
};

// A fade that makes one outcome in a hundred dear can break a promise. The phones of a small group
// meet it in other segments, for which other seeds stand in.
TimedPhone dearest_phone(Scenario scenario, const EncodedSegment& segment) {
  constexpr std::uint32_t kFewestOfAGroup = 8;
  constexpr std::uint32_t kMostOfAGroup = 500;
  constexpr Duration kPatience = std::chrono::seconds(2);
  const Duration limit = process_cpu_time() + kPatience;
  const std::uint32_t smallest =
      std::max(1U, std::ranges::min_element(scenario.groups, {}, &Group::phones)->phones);
  const auto draws = std::min<std::uint32_t>(scenario.segments, divide_up(kMostOfAGroup, smallest));
  TimedPhone dearest{.seed = scenario.seed};
  for (std::uint64_t draw = 0; draw < draws; ++draw, ++scenario.seed) {
    Phones phones(scenario);
    phones.tune(segment.air());
    for (std::uint32_t i = 0; i < kMostOfAGroup; ++i) {
      if ((draw > 0 || i >= kFewestOfAGroup) && process_cpu_time() > limit) return dearest;
      for (const Group& group : scenario.groups) {
        if (i >= group.phones || draw * group.phones + i >= kMostOfAGroup) continue;
        const std::uint32_t phone =
            group.first_phone + std::uint64_t{i} * stride_among(group.phones) % group.phones;
        // A record must be set twice, since the machine may have been at fault.
        Duration time = time_phone(phones, phone);
        if (time > dearest.time) time = std::min(time, time_phone(phones, phone));
        if (time > dearest.time) dearest = {time, phone, scenario.seed};
      }
    }
  }
  return dearest;
}

}  // namespace

void publish(const EncodedSegment& segment, RingWriter& ring) {
  const SegmentAir air = segment.air();
  for (std::uint32_t slot = 0; slot < air.slots.size(); ++slot) {
    ring.write(air.segment, slot, segment.packet(slot));
  }
}

PhoneCost time_segment(const Scenario& scenario, const EncodedSegment& segment,
                       const PhoneWeights& weights, const TrialSize& size) {
  const SegmentAir air = segment.air();
  const RunSettings settings{
      .id = air.run, .scenario = scenario, .hosts = std::max(1U, scenario.phones() / size.phones)};
  const RingShape shape{1, scenario.budget, scenario.packet_bytes};
  AlignedBytes memory(shape.bytes());
  RingWriter ring(memory, shape, {});
  // The run is yet to begin, so no phone is late.
  ring.announce({.origin = BootClock::now() + std::chrono::hours(1)});
  std::deque<TrialReceiver> receivers;
  for (std::uint32_t host = 0; host < size.threads; ++host)
    receivers.emplace_back(settings, host, memory);

  publish(segment, ring);
  std::vector<std::future<void>> others;
  for (std::size_t i = 1; i < receivers.size(); ++i) {
    others.push_back(
        std::async(std::launch::async, &TrialReceiver::play, &receivers[i], air.segment));
  }
  receivers[0].play(air.segment);
  for (std::future<void>& other : others) other.get();
  Duration cpu{};
  double phones = 0;
  std::vector<Duration> yardsticks;
  for (const TrialReceiver& receiver : receivers) {
    cpu += receiver.cpu;
    phones += weights.of(receiver.timed_phones);
    yardsticks.insert(yardsticks.end(), receiver.yardsticks.begin(), receiver.yardsticks.end());
  }
  cpu = from_seconds(to_seconds(cpu) / phones);
  return {cpu, to_seconds(cpu) / to_seconds(scenario.times().frame_length()),
          std::reduce(yardsticks.begin(), yardsticks.end()) / std::ssize(yardsticks)};
}

Duration time_dearest_phone(const Scenario& scenario, const EncodedSegment& segment,
                            Scratch scratch) {
  const TimedPhone dearest = dearest_phone(scenario, segment);
  Scenario drawn = scenario;
  drawn.seed = dearest.seed;
  const auto time_as_first = [&] {
    Phones phones(drawn, chosen_kernel(), scratch);
    phones.tune(segment.air());
    LeanHeap::trim();  // A receiver of few phones gives its pages back after each segment.
    return time_phone(phones, dearest.phone);
  };
  return std::min(time_as_first(), time_as_first());
}

}  // namespace layercast::inline control
