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

// What peeling leaves of a layer, on each path.
struct Residue {
  PerLane<std::int32_t> unknowns;
  // Those that are in no row heard.
  PerLane<std::int32_t> uncovered;
  // No fewer than the rows heard that still hold an unknown.
  PerLane<std::int32_t> rows;
};

// Takes out each unknown that is the only one in a row heard, and marks the rows that hold more.
// Returns whether it took any.
template <typename Part>
bool peel_once(Part part, const XorRows& rows, std::span<const SentRow> sent,
               std::span<const Lanes> heard, std::span<Lanes> unknown, std::span<Lanes> in_play) {
  using Vector = typename Part::Vector;
  Vector peeled{};
  for (std::size_t index = 0; const auto [row, slot] : sent) {
    Vector some{};
    Vector several{};
    for (const std::uint32_t column : rows.columns_of(row)) {
      several |= some & part.of(unknown[column]);
      some |= part.of(unknown[column]);
    }
    const Vector alone = part.of(heard[slot]) & some & ~several;
    for (const std::uint32_t column : rows.columns_of(row)) part.of(unknown[column]) &= ~alone;
    part.of(in_play[index++]) = part.of(heard[slot]) & several;
    peeled |= alone;
  }
  std::uint64_t any = 0;
  for (std::size_t word = 0; word < Part::kWords; ++word) any |= peeled[word];
  return any != 0;
}

PerLane<std::int32_t> count_all(std::span<const Lanes> rows) {
  std::vector<std::uint32_t> all(rows.size());
  std::iota(all.begin(), all.end(), 0);
  return count_set(rows, all);
}

Residue peel(const PathBatch& batch, const PlacedLayer& layer, std::uint32_t seed) {
  // By then only paths that are nearly short still peel.
  constexpr int kMostSweeps = 6;
  const LayerAllocation& allocation = layer.allocation;
  Lanes all;
  all.words.fill(~std::uint64_t{0});
  std::vector<Lanes> unknown(allocation.source_packets, all);
  unknown.emplace_back();  // For the rows' gaps.
  std::vector<SentRow> sent;
  for (std::uint32_t packet = 0; packet < allocation.packets; ++packet) {
    const PacketRole role = allocation.role_of(packet);
    if (role.kind == PacketKind::kXor) sent.push_back({role.index, layer.slots[packet]});
    for (std::size_t word = 0; word < kLaneWords && role.kind == PacketKind::kSource; ++word)
      unknown[role.index].words[word] &= ~batch.heard[layer.slots[packet]].words[word];
  }

  thread_local XorRows rows;
  rows.reset(seed, allocation.source_packets, allocation.code.weight);
  for (const SentRow& row : sent) rows.draw_up_to(row.row);
  const XorRows& drawn = rows;
  std::vector<Lanes> uncovered = unknown;
  std::vector<Lanes> in_play(sent.size());
  for_each_lane_part([&](auto part) {
    for (const auto [row, slot] : sent) {
      for (const std::uint32_t column : drawn.columns_of(row))
        part.of(uncovered[column]) &= ~part.of(batch.heard[slot]);
    }
    int sweeps = 0;
    while (sweeps < kMostSweeps && peel_once(part, drawn, sent, batch.heard, unknown, in_play))
      ++sweeps;
  });
  return {count_all(unknown), count_all(uncovered), count_all(in_play)};
}

}  // namespace

bool has_xor_rows(std::span<const PlacedLayer> layers) {
  return std::ranges::any_of(
      layers, [](const PlacedLayer& layer) { return layer.allocation.code.weight > 0; });
}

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

void XorPaths::sample_failures(std::span<const std::int32_t> spare, std::span<float> failures,
                               bool decodes) const {
  // These go to the paths that are likeliest to fail.
  constexpr double kDecodes = 8;
  const Residue left = peel(batch_, layer_, seed_);
  const PerLane<std::int32_t> dense = count_set(batch_.heard, layer_.global_slots);
  RankOdds& rank = RankOdds::of({});
  // The most that a decode could add to the weighted sum, and a guess of how likely that is.
  PerLane<double> stakes{};
  PerLane<double> scores{};
  for (std::size_t path = 0; path < kLanes; ++path) {
    if (spare[path] < 0 || left.unknowns[path] == 0) continue;
    const std::int32_t beyond_rows = left.unknowns[path] - left.rows[path];
    const std::int32_t least = std::max(left.uncovered[path], beyond_rows);
    failures[path] = static_cast<float>(rank.failure(least, dense[path]));
    if (least > dense[path] || !decodes) continue;
    stakes[path] =
        batch_.weight[path] * (rank.failure(left.unknowns[path], dense[path]) - failures[path]);
    const double room = 1 + dense[path] - beyond_rows;
    scores[path] = stakes[path] / (room * room * (1 + dense[path] - left.uncovered[path]));
  }
  const double step = std::accumulate(scores.begin(), scores.end(), 0.0) / kDecodes;
  Random random(Stream::kPlanCertificate, {seed_});
  for (std::size_t path = 0; path < kLanes; ++path) {
    if (stakes[path] <= 0) continue;
    const double chance = std::min(scores[path] / step + stakes[path] / kHeaviestPath, 1.0);
    if (random.uniform() >= chance) continue;
    const double decoded = rank.failure(decode(path).shortfall, dense[path]);
    failures[path] += static_cast<float>((decoded - failures[path]) / chance);
  }
}

}  // namespace layercast::inline planner
