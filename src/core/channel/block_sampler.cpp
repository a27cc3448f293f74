#include "core/channel/block_sampler.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "core/channel/sampling/fade_walk.h"
#include "core/channel/two_state_chain.h"

namespace layercast::inline channel {
namespace {

// A trace with this many slots to a packet has few enough outages to take them one by one.
constexpr double kSlotsPerPacket = 3;

// The uses of one realization's stream.
enum Fork : std::uint8_t { kStates, kPhase, kEachSlot };

using Packets = std::span<const std::uint8_t>;

// In both, the block's frame begins at the place `first` in the trace, counted in packets.
void replay_outages(Packets trace, double first, double interval_ms, const BlockTimes& times,
                    SlotWords lost) {
  const auto size = static_cast<std::int64_t>(trace.size());
  const auto end = static_cast<std::int64_t>(first + times.last() / interval_ms) + 1;
  for (std::int64_t loop = 0; loop < end; loop += size) {
    const std::int64_t stop = std::min(size, end - loop);
    const auto find = [&](std::int64_t from, int fate) {
      const void* found = std::memchr(trace.data() + from, fate, stop - from);
      return found != nullptr ? static_cast<const std::uint8_t*>(found) - trace.data() : stop;
    };
    const auto slot_from = [&](std::int64_t packet) {
      return times.first_from((static_cast<double>(loop + packet) - first) * interval_ms);
    };
    for (auto packet = loop == 0 ? static_cast<std::int64_t>(first) : 0; packet < stop;) {
      const std::int64_t outage = find(packet, 1);
      packet = find(outage, 0);
      set_slots(lost, slot_from(outage), slot_from(packet));
    }
  }
}

void replay_slots(Packets trace, double first, double interval_ms, const BlockTimes& times,
                  SlotWords lost) {
  const auto size = static_cast<std::int64_t>(trace.size());
  const double packets_per_ms = 1 / interval_ms;
  std::int64_t loop = 0;
  for (std::size_t word = 0; word < lost.size(); ++word) {
    const std::span<const double> rest = times.starts().subspan(word * kWordSlots);
    std::uint64_t bits = 0;
    for (std::size_t i = 0; i < std::min<std::size_t>(rest.size(), kWordSlots); ++i) {
      const auto packet = static_cast<std::int64_t>(first + rest[i] * packets_per_ms);
      if (packet - loop >= size) loop = packet - packet % size;
      bits |= std::uint64_t{trace[packet - loop]} << i;
    }
    lost[word] = bits;
  }
}

}  // namespace

BlockSampler::BlockSampler(Timeline timeline) : timeline_(std::move(timeline)) {}

void BlockSampler::draw(const LossProcess& process, double placement, const Random& random,
                        std::uint32_t segment, SlotWords lost, const PacketSpan& span) const {
  const FrameTiming& frame = timeline_.frame();
  const double phase = random.fork(kPhase).uniform();
  const std::optional<TwoStateChain> chain = chain_of(process, placement, span);
  if (!chain) {
    const auto& trace = std::get<TraceReplay>(process);
    const double loops = segment * frame.segment_ms / trace.duration_ms(trace.spot_at(placement));
    return replay(trace, placement, phase + (loops - std::floor(loops)), lost);
  }

  Random each_slot = random.fork(kEachSlot).fork(segment);
  if (chain->is_memoryless()) {
    for (std::uint64_t& word : lost) word = pick_slots(each_slot, kAllSlots, chain->bad_share);
  } else if (!has_long_stays(*chain, frame)) {
    word_scan_.draw(*chain, phase, random.fork(kStates), segment, lost);
  } else {
    walk_fades(*chain, phase, random.fork(kStates), timeline_, times_, segment, lost);
  }
  if (chain->loss_good == 0 && chain->loss_bad == 1) return;
  for (std::uint64_t& word : lost) {
    const std::uint64_t in_fades = pick_slots(each_slot, word, chain->loss_bad);
    word = in_fades | pick_slots(each_slot, ~word, chain->loss_good);
  }
}

void BlockSampler::replay(const TraceReplay& trace, double placement, double start,
                          SlotWords lost) const {
  const Packets packets = trace.spot_at(placement).lost();
  const double first = (start - std::floor(start)) * static_cast<double>(packets.size());
  const bool is_coarse = times_.last() / trace.interval_ms * kSlotsPerPacket < times_.slots();
  (is_coarse ? replay_outages : replay_slots)(packets, first, trace.interval_ms, times_, lost);
}

}  // namespace layercast::inline channel
