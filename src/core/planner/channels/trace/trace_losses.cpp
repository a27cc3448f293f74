#include "core/planner/channels/trace/trace_losses.h"

#include <cmath>
#include <map>
#include <mutex>

#include "core/base/bytes.h"

namespace layercast::inline planner {
namespace {

using Table = std::vector<std::uint64_t>;

constexpr std::uint64_t kOnePacket = std::uint64_t{1} << 32;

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
      replays_[word] = replays_.front();
    } else if (const PhoneChannel channel(mix.phones[word], mode); channel.trace) {
      const std::size_t packets = channel.trace->packets();
      Replay replay{channel.trace_interval_ms, stride_for(packets), table_of(channel.trace)};
      for (const double ms : slots.ms)
        replay.places.push_back(
            static_cast<std::uint64_t>(std::fmod(ms / replay.interval_ms, packets) * kOnePacket));
      replays_[word] = std::make_shared<Replay>(std::move(replay));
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
    if (!replays_[word]) continue;
    const auto& [interval_ms, stride, table, places] = *replays_[word];
    const Table& lost = *table;
    const double along = start + (lanes * stride + keys.later_ms / interval_ms) / lost.size();
    const std::uint64_t loop = lost.size() * kOnePacket;
    const auto first =
        static_cast<std::uint64_t>((along - std::floor(along)) * static_cast<double>(loop)) % loop;
    for (std::size_t slot = 0; const std::uint64_t place : places) {
      const std::size_t packet = (first + place) / kOnePacket;
      batch.heard[slot++].words[word] &=
          ~lost[packet < lost.size() ? packet : packet - lost.size()];
    }
  }
}

}  // namespace layercast::inline planner
