#include "core/coding/stored/round_code.h"

#include <algorithm>
#include <vector>

#include "core/base/random.h"
#include "core/coding/solvers/solver_costs.h"
#include "core/coding/solvers/solvers.h"
#include "core/coding/stored/grouping.h"
#include "core/coding/stored/round_choice.h"

namespace layercast::inline coding {
namespace {

// A round has each source packet once.
std::uint32_t rows_in_round(std::uint32_t sources, std::uint32_t weight) {
  return divide_up(sources, weight);
}

std::uint32_t rows_sent_in_round(std::uint32_t sources, std::uint32_t weight) {
  return std::max(rows_in_round(sources, weight), 2U) - 1;
}

// The XOR row that is sent `turn`th of `rows`. The rounds take turns, a row at a time.
std::uint32_t row_in_turn(std::uint32_t sources, std::uint32_t weight, std::uint32_t turn,
                          std::uint32_t rows) {
  const std::uint32_t in_round = rows_in_round(sources, weight);
  const std::uint32_t sent = rows_sent_in_round(sources, weight);
  const bool has_last = turn < rows % sent * (rows / sent + 1);
  const std::uint32_t rounds = rows / sent + has_last;
  if (!has_last) turn -= rows % sent;
  return turn % rounds * in_round + in_round - sent + turn / rounds;
}

// Appends the columns of each row of a round.
void draw_round(std::uint32_t seed, std::uint32_t round, std::uint32_t columns, std::size_t weight,
                std::vector<std::uint32_t>& rounds) {
  const std::uint32_t rows = rows_in_round(columns, weight);
  const std::size_t start = rounds.size();
  rounds.resize(start + rows * weight);
  Random random(Stream::kXorRows, {seed, round});
  const Grouping blocks(columns, weight);
  for (std::uint32_t block = 0; block < weight; ++block) {
    std::uint32_t* const entries = &rounds[start + block];
    // Fisher and Yates's shuffle, inside out.
    for (std::uint32_t i = 0; i < rows; ++i) {
      const std::uint32_t other = random.below(i + 1);
      entries[i * weight] = entries[other * weight];
      entries[other * weight] = i < blocks.size(block) ? blocks.first(block) + i : columns;
    }
  }
}

}  // namespace

bool RoundRows::has(PacketRole role, std::uint32_t sources) const {
  if (weight == 0 || weight > sources) return false;
  if (role.kind != PacketKind::kXor) return RandomRows().has(role, sources);
  return role.index < kMaxXorRounds * rows_in_round(sources, weight);
}

void RoundRows::draw(std::uint32_t seed, PacketRole role, ByteSpan row) const {
  RandomRows().draw(seed, role, row);
}

void RoundRows::draw_xor(std::uint32_t seed, std::uint32_t sources,
                         std::span<const std::uint32_t> numbers,
                         std::span<std::uint32_t> columns) const {
  std::vector<std::uint32_t> rounds;
  std::uint32_t drawn = 0;
  for (auto out = columns.begin(); const std::size_t number : numbers) {
    while (rounds.size() <= number * weight) draw_round(seed, drawn++, sources, weight, rounds);
    out = std::copy_n(&rounds[number * weight], weight, out);
  }
}

void RoundRows::solve(Solvers& solvers, RepairRows& rows) const {
  solvers.xor_rows.decode(rows, choose_from_rounds(rows, solvers.context.heard));
}

bool RoundCode::fits(LayerSize size) const {
  const std::uint64_t sources = size.source_packets;
  if (copies == 0 || weight == 0 || weight > sources || weight > kMaxXorWeight) return false;
  if (globals > 0 && sources + globals > size.packets) return false;
  const std::uint64_t most_rows =
      std::uint64_t{kMaxXorRounds} * rows_sent_in_round(sources, weight);
  return size.packets - globals <= copies * sources + most_rows;
}

PacketRole RoundCode::role_of(LayerSize size, std::uint32_t number) const {
  const std::uint32_t sources = size.source_packets;
  if (size.packets <= sources) return {PacketKind::kSource, number};
  const std::uint32_t others = size.packets - sources;
  const std::uint32_t mixed = sources + others / 2;
  const auto sources_before = [&](std::uint32_t packet) {
    return spaced_before(std::min(packet, mixed), sources, mixed);
  };
  const std::uint32_t source = sources_before(number);
  if (sources_before(number + 1) > source) return {PacketKind::kSource, source};
  const std::uint32_t other = number - source;
  const std::uint32_t dense = spaced_before(other, globals, others);
  if (spaced_before(other + 1, globals, others) > dense) return {PacketKind::kGlobal, number};
  const std::uint32_t turn = other - dense;
  const std::uint32_t further = (copies - 1) * sources;
  // A copy is kept away from the packet that it repeats.
  if (turn < further) return {PacketKind::kSource, (turn + sources / 2) % sources};
  return {PacketKind::kXor,
          row_in_turn(sources, weight, turn - further, others - globals - further)};
}

DecodeCost RoundCode::cost(const Hearing& hearing) const {
  return cost_of_xor_rows(hearing, weight, globals);
}

}  // namespace layercast::inline coding
