#include "core/planner/evaluation/xor_paths.h"

#include <algorithm>
#include <numeric>

#include "core/base/random.h"
#include "core/channel/slot_bits.h"
#include "core/planner/probability/rank.h"

namespace layercast::inline planner {
namespace {

thread_local ShortfallFinder finder;

// What peeling leaves of a layer, on each path.
struct Residue {
  PerLane<std::int32_t> unknowns;
  // Those that are in no row heard.
  PerLane<std::int32_t> uncovered;
  // No fewer than the rows heard that still hold an unknown.
  PerLane<std::int32_t> rows;
  PerLane<std::int32_t> dense_rows;
};

struct HeardRow {
  std::span<const std::uint32_t> columns;
  const Lanes* heard;
};

// Takes out each unknown that is the only one in a row heard, and marks the rows that hold more.
template <typename Part>
void peel_once(Part part, std::span<const HeardRow> rows, std::span<Lanes> unknown,
               std::span<Lanes> in_play) {
  using Vector = typename Part::Vector;
  for (std::size_t row = 0; const auto [columns, heard] : rows) {
    Vector some{};
    Vector several{};
    for (const std::uint32_t column : columns) {
      several |= some & part.of(unknown[column]);
      some |= part.of(unknown[column]);
    }
    const Vector stays = several | ~part.of(*heard);
    for (const std::uint32_t column : columns) part.of(unknown[column]) &= stays;
    part.of(in_play[row++]) = several & part.of(*heard);
  }
}

Residue peel(const PathBatch& batch, const PlacedLayer& layer) {
  constexpr int kSweeps = 3;
  std::vector<Lanes> unknown(layer.allocation.source_packets, Lanes::all());
  unknown.emplace_back();  // For the rows' gaps.
  std::vector<HeardRow> rows;
  std::vector<std::uint32_t> dense_slots;
  for (std::size_t packet = 0; const PacketRole& role : finder.roles()) {
    const std::uint32_t slot = layer.slots[packet++];
    const Lanes& heard = batch.heard[slot];
    if (role.kind == PacketKind::kGlobal) dense_slots.push_back(slot);
    if (role.kind == PacketKind::kXor)
      rows.push_back({finder.rows().columns_of(role.index), &heard});
    for (std::size_t word = 0; word < kLaneWords && role.kind == PacketKind::kSource; ++word)
      unknown[role.index].words[word] &= ~heard.words[word];
  }
  std::vector<Lanes> uncovered = unknown;
  std::vector<Lanes> in_play(rows.size());
  for_each_lane_part([&](auto part) {
    for (const auto [columns, heard] : rows) {
      for (const std::uint32_t column : columns) part.of(uncovered[column]) &= ~part.of(*heard);
    }
    for (int sweep = 0; sweep < kSweeps; ++sweep) peel_once(part, rows, unknown, in_play);
  });
  return {count_set(unknown), count_set(uncovered), count_set(in_play),
          count_set(batch.heard, dense_slots)};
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

double XorPaths::sample_failures(std::span<const std::int32_t> spare,
                                 std::span<float> failures) const {
  // So many spare dense rows are singular less than once in 1e12.
  constexpr std::int32_t kAmpleRows = 4;
  constexpr double kDecodes = 6;
  const Residue left = peel(batch_, layer_);
  const PerLane<std::int32_t>& dense = left.dense_rows;
  RankOdds& rank = RankOdds::of({});
  PerLane<double> scores{};
  for (std::size_t path = 0; path < kLanes; ++path) {
    const std::int32_t unknowns = left.unknowns[path];
    if (spare[path] < 0 || unknowns == 0 || unknowns + kAmpleRows <= dense[path]) continue;
    const std::int32_t beyond_rows = unknowns - left.rows[path];
    const std::int32_t least = std::max(left.uncovered[path], beyond_rows);
    failures[path] = static_cast<float>(rank.failure(least, dense[path]));
    if (least > dense[path]) continue;
    const double room = 1 + dense[path] - beyond_rows;
    scores[path] = batch_.weight[path] / (room * room * (1 + dense[path] - left.uncovered[path]));
  }
  const double step = std::accumulate(scores.begin(), scores.end(), 0.0) / kDecodes;
  double until_next = Random(Stream::kPlanCertificate, {seed_}).uniform();
  for (std::size_t path = 0; path < kLanes; ++path) {
    if (scores[path] == 0) continue;
    const double chance = std::min(scores[path] / step, 1.0);
    if ((until_next -= chance) >= 0) continue;
    ++until_next;
    const double decoded = rank.failure(decode(path).shortfall, dense[path]);
    failures[path] += static_cast<float>((decoded - failures[path]) / chance);
  }
  return step;
}

}  // namespace layercast::inline planner
