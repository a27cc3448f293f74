#include "core/coding/solvers/group_decoder.h"

#include <algorithm>
#include <array>

namespace layercast::inline coding {
namespace {

// A group has at least as many source packets as it has rows that stand in for them.
constexpr std::size_t kMostCovered = kMaxGroupPackets / 2;

}  // namespace

void GroupDecoder::decode(RepairRows& rows) {
  const HeardLayer& heard = context_.heard;
  grouping_ = Grouping(heard.sources.size(), rows.parameters().groups);
  find_short_groups();
  context_.work.rank += heard.lost.size() - uncovered_.size();
  if (!uncovered_.empty()) invert_globals(rows);
  if (!context_.has_full_rank()) return;

  make_room();
  for (std::uint32_t i = 0; i < heard.lost.size();) {
    const Damage group = damage_from(i);
    recover_covered(group);
    i += group.lost;
  }
  if (uncovered_.empty()) return;
  recover_uncovered(rows);
  for (const Damage& group : short_groups_) add_shares(group);
}

GroupDecoder::Damage GroupDecoder::damage_from(std::uint32_t first_lost) const {
  const HeardLayer& heard = context_.heard;
  const std::uint32_t number = grouping_.group_of(heard.lost[first_lost]);
  Damage group{grouping_.first(number), grouping_.size(number), first_lost, 0, 0};
  const std::uint32_t end = group.first + group.size;
  for (std::uint32_t i = first_lost; i < heard.lost.size() && heard.lost[i] < end; ++i) {
    ++group.lost;
    group.covered += heard.locals[i].payload != nullptr;
  }
  return group;
}

const PacketOut* GroupDecoder::factors_of(const Damage& group, std::uint32_t count) {
  if (count == 0) return nullptr;
  if (factors_.packets().size() < count) factors_.take(count, lines_of(kMaxGroupPackets));
  const HeardLayer& heard = context_.heard;
  std::array<Substitution, kMostCovered> substitutions;
  for (std::uint32_t i = 0; i < group.covered; ++i) {
    substitutions[i] = {static_cast<std::uint8_t>(heard.lost[group.first_lost + i] - group.first),
                        heard.locals[group.first_lost + i].row};
  }
  context_.kernel.invert_cauchy(group.size, std::span(substitutions).first(group.covered),
                                factors_.packets().first(count));
  return factors_.packets().data();
}

void GroupDecoder::find_short_groups() {
  const HeardLayer& heard = context_.heard;
  short_groups_.clear();
  uncovered_.clear();
  for (std::uint32_t i = 0; i < heard.lost.size(); ++i) {
    if (heard.locals[i].payload != nullptr) continue;
    const std::uint32_t first = grouping_.first(grouping_.group_of(heard.lost[i]));
    uncovered_.push_back(heard.lost[i]);
    if (!short_groups_.empty() && short_groups_.back().first == first) continue;
    short_groups_.push_back(
        damage_from(std::ranges::lower_bound(heard.lost, first) - heard.lost.begin()));
  }
}

// Takes each uncovered packet to be a unit vector, so that every share is a row of factors.
void GroupDecoder::invert_globals(RepairRows& rows) {
  const HeardLayer& heard = context_.heard;
  const std::size_t lines = lines_of(uncovered_.size());
  // The room for the recovered packets is not in use yet.
  const std::span<const PacketOut> shares = context_.recovered->take(heard.lost.size(), lines);
  columns_.clear();
  inputs_.resize(heard.sources.size());
  std::size_t earlier = 0;
  for (const Damage& group : short_groups_) {
    const std::size_t end = earlier + group.lost - group.covered;
    const PacketOut* factors = factors_of(group, group.covered);
    for (std::uint32_t i = 0; i < group.covered; ++i) {
      const PacketOut share = shares[group.first_lost + i];
      std::fill_n(share, lines * kCacheLine, 0);
      for (std::size_t u = earlier; u < end; ++u)
        share[u] = factors[i][uncovered_[u] - group.first];
      inputs_[columns_.emplace_back(heard.lost[group.first_lost + i])] = share;
    }
    earlier = end;
  }
  context_.invert(uncovered_.size(), [&](std::uint32_t row, PacketOut equation) {
    const std::uint8_t* factors = rows.dense(row);
    std::ranges::transform(uncovered_, equation, [&](std::uint32_t c) { return factors[c]; });
    const PacketIn addend = equation;
    context_.kernel.multiply({{&equation, 1}, &addend, &factors, columns_, inputs_.data(), lines});
    return true;
  });
}

void GroupDecoder::make_room() {
  const HeardLayer& heard = context_.heard;
  if (zeros_.size() < heard.lines * kCacheLine) {
    zeros_.resize(heard.lines * kCacheLine);
    zero_packets_.assign(kMostCovered, zeros_.data());
  }
  while (every_column_.size() < heard.sources.size()) every_column_.push_back(every_column_.size());
  recovered_ = context_.recovered->take(heard.lost.size(), heard.lines);
}

void GroupDecoder::recover_covered(const Damage& group) {
  const HeardLayer& heard = context_.heard;
  const std::uint32_t* lost = &heard.lost[group.first_lost];
  const LocalRow* locals = &heard.locals[group.first_lost];
  std::array<PacketIn, kMostCovered> rows;
  for (std::uint32_t i = 0; i < group.covered; ++i)
    heard.sources[lost[i]] = rows[i] = locals[i].payload;
  for (std::uint32_t i = group.covered; i < group.lost; ++i) heard.sources[lost[i]] = zeros_.data();
  if (group.covered == 0 || group.size == 1) return;  // A lone packet's local rows are copies.

  // Row 0 is the sum of the group, so it gives the last packet by additions alone.
  const bool has_parity = locals[0].row == 0;
  const std::span<const PacketOut> outputs = recovered_.subspan(group.first_lost, group.covered);
  const Product product{.outputs = outputs.first(group.covered - has_parity),
                        .addends = zero_packets_.data(),
                        .rows = factors_of(group, group.covered - has_parity),
                        .columns = std::span(every_column_).first(group.size),
                        .inputs = &heard.sources[group.first],
                        .lines = heard.lines};
  if (has_parity) {
    // The other rows are inputs but no part of that sum. Adding them once more cancels them.
    context_.kernel.multiply_with_parity(
        product, {outputs.back(), std::span(rows).subspan(1, group.covered - 1)});
    context_.work.multiply_adds += outputs.size() * group.size;
  } else {
    context_.multiply(product);
  }
  for (std::uint32_t i = 0; i < group.covered; ++i) heard.sources[lost[i]] = outputs[i];
}

void GroupDecoder::recover_uncovered(RepairRows& rows) {
  const HeardLayer& heard = context_.heard;
  chosen_rows_.clear();
  inputs_.clear();
  for (const std::uint32_t row : context_.inverter.chosen()) {
    chosen_rows_.push_back(rows.dense(row));
    inputs_.push_back(heard.repairs[row]);
  }
  columns_.clear();
  auto from = every_column_.begin();
  for (const std::uint32_t column : uncovered_) {
    columns_.insert(columns_.end(), from, every_column_.begin() + column);
    from = every_column_.begin() + column + 1;
  }
  columns_.insert(columns_.end(), from, every_column_.begin() + heard.sources.size());
  const std::span<const PacketOut> remainders =
      context_.scratch.take(uncovered_.size(), heard.lines);
  context_.multiply({.outputs = remainders,
                     .addends = inputs_.data(),
                     .rows = chosen_rows_.data(),
                     .columns = columns_,
                     .inputs = heard.sources.data(),
                     .lines = heard.lines});
  outputs_.clear();
  for (std::size_t i = 0; i < heard.lost.size(); ++i) {
    if (heard.locals[i].payload != nullptr) continue;
    outputs_.push_back(recovered_[i]);
    heard.sources[heard.lost[i]] = recovered_[i];
  }
  context_.multiply(context_.inverter.solution(outputs_, remainders.data(), heard.lines));
}

void GroupDecoder::add_shares(const Damage& group) {
  if (group.covered == 0) return;
  const HeardLayer& heard = context_.heard;
  columns_.clear();
  for (std::uint32_t i = group.covered; i < group.lost; ++i) {
    columns_.push_back(heard.lost[group.first_lost + i] - group.first);
  }
  context_.multiply({.outputs = recovered_.subspan(group.first_lost, group.covered),
                     .addends = &recovered_[group.first_lost],
                     .rows = factors_of(group, group.covered),
                     .columns = columns_,
                     .inputs = &heard.sources[group.first],
                     .lines = heard.lines});
}

}  // namespace layercast::inline coding
