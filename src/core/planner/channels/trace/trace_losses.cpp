#include "core/planner/channels/trace/trace_losses.h"

#include <cmath>
#include <map>
#include <mutex>

#include "core/base/bytes.h"

namespace layercast::inline planner {
namespace {

using Table = std::vector<std::uint64_t>;

// A prime, which keeps the lanes out of step with any period of the trace.
std::size_t stride_for(std::size_t packets) {
  std::size_t stride = divide_up(packets, kWordLanes);
  for (std::size_t factor = 2; factor * factor <= stride; ++factor) {
    if (stride % factor != 0) continue;
    ++stride;
    factor = 1;
  }
  return stride;
}

Table side_by_side(std::span<const std::uint8_t> lost) {
  Table table(lost.size());
  const std::size_t stride = stride_for(lost.size());
  for (std::size_t lane = 0; lane < kWordLanes; ++lane) {
    const std::size_t ahead = lane * stride % lost.size();
    const std::size_t wraps_at = lost.size() - ahead;
    for (std::size_t packet = 0; packet < wraps_at; ++packet) {
      table[packet] |= std::uint64_t{lost[packet + ahead]} << lane;
    }
    for (std::size_t packet = 0; packet < ahead; ++packet) {
      table[wraps_at + packet] |= std::uint64_t{lost[packet]} << lane;
    }
  }
  return table;
}

// Made once, and kept while the trace lives.
std::shared_ptr<const Table> table_of(const std::shared_ptr<const LossTrace>& trace) {
  static std::mutex mutex;
  static std::map<std::weak_ptr<const LossTrace>, std::shared_ptr<const Table>, std::owner_less<>>
      tables;
  const std::lock_guard lock(mutex);
  if (const auto known = tables.find(trace); known != tables.end()) return known->second;
  std::erase_if(tables, [](const auto& entry) { return entry.first.expired(); });
  return tables[trace] = std::make_shared<const Table>(side_by_side(trace->lost()));
}

}  // namespace

TraceLanes::TraceLanes(const std::shared_ptr<const LossTrace>& trace, double interval_ms,
                       const UsedSlots& slots)
    : interval_ms_(interval_ms), stride_(stride_for(trace->packets())), lost_(table_of(trace)) {
  places_.reserve(slots.size());
  for (const double ms : slots.ms) {
    places_.push_back(static_cast<Place>(std::fmod(ms / interval_ms, packets()) * kOnePacket));
  }
}

TraceLanes::Place TraceLanes::place_at(double share) const {
  const Place loop = packets() * kOnePacket;
  return static_cast<Place>((share - std::floor(share)) * static_cast<double>(loop)) % loop;
}

void TraceLanes::replay(Place start, std::span<Lanes> heard, std::size_t word) const {
  const Table& lost = *lost_;
  for (std::size_t slot = 0; slot < places_.size(); ++slot) {
    const std::size_t packet = (start + places_[slot]) / kOnePacket;
    heard[slot].words[word] &= ~lost[packet < lost.size() ? packet : packet - lost.size()];
  }
}

void TraceLosses::describe(const PhoneModel& phone, std::uint8_t mode, PhoneChannel& channel) {
  const LossModel& model = *phone.loss;
  const TraceReplay* replay = mode < model.modes.size() && model.modes[mode].trace
                                  ? &*model.modes[mode].trace
                                  : std::get_if<TraceReplay>(&model.process);
  if (replay == nullptr) return;
  channel.trace = replay->spots[replay->index_at(phone.placement)];
  channel.trace_interval_ms = replay->interval_ms;
}

TraceLosses::TraceLosses(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode) {
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    if (word > 0 && mix.is_one_phone) {
      traces_[word] = traces_.front();
    } else if (const PhoneChannel channel(mix.phones[word], mode); channel.trace) {
      traces_[word] = std::make_shared<TraceLanes>(channel.trace, channel.trace_interval_ms, slots);
    }
  }
}

// The words fill the gaps between one word's lanes, and go round the loop from different places.
void TraceLosses::draw(BatchKeys& keys, PathBatch& batch) {
  Random offsets(Stream::kPlanSearch, {keys.phones, keys.phones});
  const double start = offsets.uniform();
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const double share = offsets.uniform();
    const double lanes = static_cast<double>(word * kLaneWords) + (word + share) / kLaneWords;
    if (const auto& trace = traces_[word]) {
      const double ahead = lanes * trace->stride() + keys.later_ms / trace->interval_ms();
      trace->replay(trace->place_at(start + ahead / trace->packets()), batch.heard, word);
    }
  }
}

}  // namespace layercast::inline planner
