#include "core/planner/evaluation/xor_paths.h"

#include <algorithm>
#include <numeric>

#include "core/base/random.h"
#include "core/channel/slot_bits.h"
#include "core/planner/probability/rank.h"

namespace layercast::inline planner {
namespace {

thread_local ShortfallFinder finder;

struct SentRow {
  std::uint32_t row;
  std::uint32_t slot;
};

// Takes out each unknown that is the only one in a row that was heard. Returns whether any was.
template <typename Part>
bool peel_once(Part part, const XorRows& rows, std::span<const SentRow> sent,
               std::span<const Lanes> heard, std::span<Lanes> unknown) {
  using Vector = typename Part::Vector;
  Vector peeled{};
  for (const auto [row, slot] : sent) {
    Vector some{};
    Vector several{};
    for (const std::uint32_t column : rows.columns_of(row)) {
      several |= some & part.of(unknown[column]);
      some |= part.of(unknown[column]);
    }
    const Vector alone = part.of(heard[slot]) & some & ~several;
    for (const std::uint32_t column : rows.columns_of(row)) part.of(unknown[column]) &= ~alone;
    peeled |= alone;
  }
  std::uint64_t any = 0;
  for (std::size_t word = 0; word < Part::kWords; ++word) any |= peeled[word];
  return any != 0;
}

}  // namespace

XorPaths::XorPaths(const PathBatch& batch, const PlacedLayer& layer)
    : batch_(batch),
      layer_(layer),
      seed_(Random(Stream::kPlanCertificate, {batch.key, layer.slots.front()}).next()) {
  finder.reset(layer.allocation, seed_);
}

XorOutcome XorPaths::decode(std::size_t path) const {
  thread_local std::vector<std::uint64_t> heard;
  heard.assign(words_for(layer_.slots.size()), 0);
  for (std::size_t packet = 0; packet < layer_.slots.size(); ++packet) {
    const std::uint64_t word = batch_.heard[layer_.slots[packet]].words[path / kWordLanes];
    heard[packet / kWordSlots] |= (word >> path % kWordLanes & 1) << packet % kWordSlots;
  }
  return finder.find(heard);
}

PerLane<std::int32_t> XorPaths::left_by_peeling() const {
  // By then only paths that are nearly short still peel.
  constexpr int kMostSweeps = 6;
  const LayerAllocation& allocation = layer_.allocation;
  Lanes all;
  all.words.fill(~std::uint64_t{0});
  std::vector<Lanes> unknown(allocation.source_packets, all);
  unknown.emplace_back();  // For the rows' gaps.
  std::vector<SentRow> sent;
  for (std::uint32_t packet = 0; packet < allocation.packets; ++packet) {
    const PacketRole role = allocation.role_of(packet);
    if (role.kind == PacketKind::kXor) sent.push_back({role.index, layer_.slots[packet]});
    for (std::size_t word = 0; word < kLaneWords && role.kind == PacketKind::kSource; ++word)
      unknown[role.index].words[word] &= ~batch_.heard[layer_.slots[packet]].words[word];
  }

  thread_local XorRows rows;
  rows.reset(seed_, allocation.source_packets, allocation.code.weight);
  for (const SentRow& row : sent) rows.draw_up_to(row.row);
  const XorRows& drawn = rows;
  for_each_lane_part([&](auto part) {
    int sweeps = 0;
    while (sweeps < kMostSweeps && peel_once(part, drawn, sent, batch_.heard, unknown)) ++sweeps;
  });
  std::vector<std::uint32_t> columns(allocation.source_packets);
  std::iota(columns.begin(), columns.end(), 0);
  return count_set(unknown, columns);
}

void XorPaths::sample_failures(std::span<const std::int32_t> spare,
                               std::span<float> failures) const {
  // So many spare dense rows are singular less than once in 1e12.
  constexpr std::int32_t kAmpleRows = 4;
  constexpr double kDecodes = 24;
  const PerLane<std::int32_t> left = left_by_peeling();
  const PerLane<std::int32_t> dense = count_set(batch_.heard, layer_.global_slots);
  PerLane<double> scores{};
  for (std::size_t path = 0; path < kLanes; ++path) {
    if (spare[path] >= 0 && left[path] > 0 && left[path] + kAmpleRows > dense[path])
      scores[path] = batch_.weight[path] / (1.0 + spare[path]);
  }
  const double step = std::accumulate(scores.begin(), scores.end(), 0.0) / kDecodes;
  double until_next = Random(Stream::kPlanCertificate, {seed_}).uniform();
  RankOdds& rank = RankOdds::of({});
  for (std::size_t path = 0; path < kLanes; ++path) {
    if (scores[path] == 0) continue;
    const double chance = std::min(scores[path] / step, 1.0);
    if ((until_next -= chance) >= 0) continue;
    ++until_next;
    const XorOutcome outcome = decode(path);
    if (outcome.shortfall > 0)
      failures[path] = static_cast<float>(rank.failure(outcome.shortfall, dense[path]) / chance);
  }
}

}  // namespace layercast::inline planner
