#include "core/planner/channels/trace/trace_sweep.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <utility>

#include "core/base/wide.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// With a period, the trace's first half comes again, first at that shift (Fine and Wilf).
std::size_t period_of(std::span<const std::uint8_t> lost) {
  const auto* again = static_cast<const std::uint8_t*>(
      memmem(lost.data() + 1, lost.size() - 1, lost.data(), lost.size() - lost.size() / 2));
  const std::size_t shift = again != nullptr ? again - lost.data() : lost.size();
  return std::ranges::equal(lost.subspan(shift), lost.first(lost.size() - shift)) ? shift
                                                                                  : lost.size();
}

// The most slots of a layer that any one, two or more packets of a trace can hold.
std::vector<std::int32_t> most_taken(const UsedSlots& slots, const PlacedLayer& layer,
                                     double interval_ms) {
  constexpr double kRounding = 1e-6;
  const auto place = [&](std::size_t packet) {
    return slots.ms[layer.slots[packet]] / interval_ms;
  };
  // The trace's packets begin in different whole intervals of the block's time. One holds most if
  // it begins just at a slot, or as late as it can.
  std::vector<std::int32_t> most{0};
  double interval = -2;
  for (std::size_t first = 0, end = 0; first < layer.slots.size(); ++first) {
    const double begin = place(first);
    while (end < layer.slots.size() && place(end) < begin + 1 + kRounding) ++end;
    const auto held = static_cast<std::int32_t>(end - first);
    if (std::floor(begin) != interval) {
      if (std::floor(begin) != interval + 1) most.push_back(0);
      most.back() = std::max(most.back(), held);
      most.push_back(0);
      interval = std::floor(begin);
    }
    most.back() = std::max(most.back(), held);
  }
  std::sort(most.begin() + 1, most.end(), std::greater());
  std::partial_sum(most.begin(), most.end(), most.begin());
  return most;
}

}  // namespace

TraceLoop::TraceLoop(const LossTrace& its_trace, double its_interval_ms)
    : trace(&its_trace),
      interval_ms(its_interval_ms),
      period(period_of(trace->lost())),
      lost(trace->lost().first(trace->packets() % period == 0 ? period : trace->packets())),
      gains(2 * lost.size() + TraceSweep::kAtOnce),
      lost_before(2 * lost.size() + 1) {
  for (std::size_t packet = 0; packet < 2 * lost.size(); ++packet)
    lost_before[packet + 1] =
        lost_before[packet] + lost[packet - (packet < lost.size() ? 0 : lost.size())];
  std::transform(lost.begin(), lost.end() - 1, lost.begin() + 1, gains.begin(), std::minus());
  gains[lost.size() - 1] = static_cast<std::int8_t>(lost.back() - lost.front());
  std::copy_n(gains.begin(), lost.size(), std::span(gains).subspan(lost.size()).begin());
}

std::size_t TraceLoop::most_lost(std::size_t first, std::size_t starts, std::size_t packets) const {
  const std::size_t rest = packets % lost.size();
  std::uint32_t most = 0;
  for (std::size_t start = first; start < std::min(first + starts, lost.size()); ++start)
    most = std::max(most, lost_before[start + rest] - lost_before[start]);
  return packets / lost.size() * lost_before[lost.size()] + most;
}

TraceSweep::TraceSweep(const UsedSlots& slots, const PhoneModel& phone,
                       std::span<const PlacedLayer> layers, const TraceLoop& loop, double limit)
    : loop_(&loop) {
  constexpr double kNegligibleShare = 2e-4;
  // The first look is loose, so it must not add to a bound that the others would find lower.
  constexpr double kAtFirstLook = 1e-3;
  std::vector<const PlacedLayer*> met;
  std::vector<std::vector<std::int32_t>> taken;
  for (const PlacedLayer& layer : layers) {
    const PhoneChannel channel(phone, layer.allocation.mode);
    if (!loop.is_met_by(channel)) continue;
    met.push_back(&layer);
    layers_.emplace_back(slots, channel, layer);
    taken.push_back(most_taken(slots, layer, loop.interval_ms));
  }
  const double negligible = kNegligibleShare * std::max(limit, 0.0);
  const auto packets =
      static_cast<std::size_t>(slots.size() > 0 ? slots.ms.back() / loop.interval_ms : 0) + 2;
  std::vector<std::size_t> begins;
  for (std::size_t begin = 0; begin < loop.lost.size(); begin += kAtOnce) {
    const std::size_t lost = loop.most_lost(begin, kAtOnce, packets);
    double bound = 0;
    for (std::size_t layer = 0; layer < layers_.size(); ++layer)
      bound +=
          layers_[layer].failure_without(taken[layer][std::min(lost, taken[layer].size() - 1)]);
    if (bound > kAtFirstLook * negligible) {
      begins.push_back(begin);
    } else {
      most_ = neglected_ = std::max(neglected_, bound);
    }
  }
  if (begins.empty()) return;
  sort_slots(slots, met);
  find_doubts(begins, negligible);
}

void TraceSweep::sort_slots(const UsedSlots& slots, std::span<const PlacedLayer* const> layers) {
  for (const PlacedLayer* layer : layers) {
    for (const auto kind : {layer->source_slots(), layer->row_slots()}) {
      for (const std::uint32_t slot : kind) {
        const double packets = slots.ms[slot] / loop_->interval_ms;
        const double whole = std::floor(packets);
        const auto fraction = static_cast<TracePlace>((packets - whole) * kTracePacket);
        slots_.push_back(
            {kTracePacket - fraction,
             static_cast<std::uint32_t>(static_cast<std::size_t>(whole) % loop_->lost.size()),
             static_cast<std::uint32_t>(kinds_.size())});
      }
      kinds_.emplace_back();
    }
  }
  std::ranges::stable_sort(slots_, {}, &Slot::moves_at);
  for (const Slot& slot : slots_) kinds_[slot.kind].push_back(slot.ahead);
}

std::vector<FailingOffsets> TraceSweep::failing(std::size_t work) const {
  const std::size_t affordable = work / std::max<std::size_t>(slots_.size(), 1);
  std::vector<double> bounds{0};
  for (const Doubt& doubt : doubts_) bounds.push_back(doubt.bound);
  const auto least = bounds.begin() + std::min(affordable, doubts_.size());
  std::ranges::nth_element(bounds, least, std::greater());
  std::vector<FailingOffsets> found;
  std::size_t ties = 0;
  for (const auto& [packet, bound] : doubts_) {
    if (bound > *least || (bound == *least && ties++ < affordable)) {
      follow(packet, found);
    } else {
      found.push_back({packet * kTracePacket, (packet + 1) * kTracePacket, bound});
    }
  }
  return found;
}

// Of each kind, at the packet's first fraction.
std::vector<std::int32_t> TraceSweep::heard_at(std::size_t packet) const {
  const std::span<const std::uint8_t> lost = loop_->lost;
  std::vector<std::int32_t> heard;
  heard.reserve(kinds_.size());
  for (const std::vector<std::uint32_t>& aheads : kinds_) {
    heard.push_back(std::ranges::count(aheads, 0, [&](std::size_t ahead) {
      return lost[packet + ahead - (packet + ahead < lost.size() ? 0 : lost.size())];
    }));
  }
  return heard;
}

double TraceSweep::failure(std::span<const std::int32_t> heard) const {
  double any = 0;
  for (const ThinnedOdds& layer : layers_) {
    const double its = layer.failure(heard[0], heard[1]);
    any = layer.shares_fades() ? any + its : either(any, its);
    heard = heard.subspan(2);
  }
  return std::min(any, 1.0);
}

// Among the packets from each of `begins` on, as many as are taken at once.
void TraceSweep::find_doubts(std::span<const std::size_t> begins, double negligible) {
  const std::size_t packets = loop_->lost.size();
  std::vector<std::int32_t> heard;
  std::vector<Counts> fewest(kinds_.size());
  std::vector<std::int32_t> picked(kinds_.size());
  const auto matters = [&](double bound) {
    if (bound <= negligible) neglected_ = std::max(neglected_, bound);
    return bound > negligible;
  };
  std::size_t next = packets;
  for (const std::size_t begin : begins) {
    if (std::exchange(next, begin + kAtOnce) != begin) heard = heard_at(begin);
    for (std::size_t kind = 0; kind < kinds_.size(); ++kind)
      picked[kind] = add_up(kinds_[kind], begin, heard[kind], fewest[kind]);
    if (!matters(failure(picked))) continue;
    for (std::size_t at = 0; at < std::min(kAtOnce, packets - begin); ++at) {
      std::ranges::transform(fewest, picked.begin(), [&](const Counts& its) { return its[at]; });
      if (const double bound = failure(picked); matters(bound)) {
        doubts_.push_back({begin + at, bound});
        most_ = std::max(most_, bound);
      }
    }
  }
  most_ = std::max(most_, neglected_);
}

// For the packets from `begin` on, the fewest of some slots that are heard at any fraction. It
// moves `heard` past those packets, and returns the fewest of all.
std::int32_t TraceSweep::add_up(std::span<const std::uint32_t> aheads, std::size_t begin,
                                std::int32_t& heard, Counts& fewest) const {
  // So many slots are added up in bytes.
  constexpr std::size_t kLongestRun = 127;
  using Gains [[gnu::vector_size(32), gnu::aligned(1), gnu::may_alias]] = std::int8_t;
  if (aheads.empty()) return 0;
  std::int32_t fewest_of_all = heard;
  in_widest_vectors([&](auto /*width*/) {
    Counts gained{};
    Counts least{};
    for (std::size_t run = 0; run < aheads.size(); run += kLongestRun) {
      for (std::size_t part = 0; part < kAtOnce; part += sizeof(Gains)) {
        const std::int8_t* const gains = &loop_->gains[begin + part];
        Gains sum{};
        Gains lowest{};
#pragma GCC unroll 4
        for (const auto ahead : aheads.subspan(run, std::min(kLongestRun, aheads.size() - run))) {
          sum += *reinterpret_cast<const Gains*>(gains + ahead);
          lowest = sum < lowest ? sum : lowest;
        }
        const auto sums = std::bit_cast<std::array<std::int8_t, sizeof(Gains)>>(sum);
        const auto lows = std::bit_cast<std::array<std::int8_t, sizeof(Gains)>>(lowest);
        for (std::size_t at = 0; at < sizeof(Gains); ++at) {
          least[part + at] = std::min(least[part + at], gained[part + at] + lows[at]);
          gained[part + at] += sums[at];
        }
      }
    }
    std::exclusive_scan(gained.begin(), gained.end(), fewest.begin(), heard);
    heard = fewest.back() + gained.back();
    std::ranges::transform(fewest, least, fewest.begin(), std::plus());
    // Those past the end of the loop have read past the end of its gains.
    for (const std::int32_t count :
         std::span(fewest).first(std::min(kAtOnce, loop_->lost.size() - begin)))
      fewest_of_all = std::min(fewest_of_all, count);
  });
  return fewest_of_all;
}

void TraceSweep::follow(std::size_t packet, std::vector<FailingOffsets>& found) const {
  std::vector<std::int32_t> heard = heard_at(packet);
  const TracePlace start = packet * kTracePacket;
  TracePlace begin = 0;
  const auto note_up_to = [&](TracePlace end) {
    const double its = end - begin > kTraceRounding ? failure(heard) : 0;
    if (its > neglected_) {
      if (found.empty() || found.back().failure != its ||
          found.back().end + kTraceRounding < start + begin)
        found.push_back({start + begin, 0, its});
      found.back().end = start + end;
    }
    begin = end;
  };
  for (const Slot& slot : slots_) {
    const std::int8_t gain = loop_->gains[packet + slot.ahead];
    if (gain == 0) continue;
    note_up_to(slot.moves_at);
    heard[slot.kind] += gain;
  }
  note_up_to(kTracePacket);
}

}  // namespace layercast::inline planner
