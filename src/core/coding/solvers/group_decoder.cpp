#include "core/coding/solvers/group_decoder.h"

#include <algorithm>
#include <array>
#include <numeric>

namespace layercast::inline coding {

void GroupDecoder::decode(RepairRows& rows) {
  const HeardLayer& heard = context_.heard;
  const Grouping grouping(heard.sources.size(), rows.parameters().groups);
  find_damage(grouping);
  context_.work.rank += heard.lost.size() - uncovered_.size();
  const PacketOut* factors = factors_.take(heard.lost.size(), lines_of(grouping.size(0))).data();
  for (const Damage& group : damage_) find_factors(group, factors + group.first_lost);
  if (!uncovered_.empty()) invert_globals(rows);
  if (!context_.has_full_rank()) return;

  if (zeros_.size() < heard.lines * kCacheLine) {
    zeros_.resize(heard.lines * kCacheLine);
    zero_packets_.assign(kMaxGroupPackets, zeros_.data());
  }
  if (every_column_.size() < heard.sources.size()) {
    every_column_.resize(heard.sources.size());
    std::iota(every_column_.begin(), every_column_.end(), 0);
  }
  recovered_ = context_.recovered->take(heard.lost.size(), heard.lines);
  for (const Damage& group : damage_) recover_covered(group);
  if (uncovered_.empty()) return;
  recover_uncovered(rows);
  for (const Damage& group : damage_) add_shares(group);
}

void GroupDecoder::find_damage(const Grouping& grouping) {
  const HeardLayer& heard = context_.heard;
  damage_.clear();
  uncovered_.clear();
  for (std::uint32_t i = 0; i < heard.lost.size();) {
    const std::uint32_t number = grouping.group_of(heard.lost[i]);
    Damage group{grouping.first(number), grouping.size(number), i, 0, 0};
    for (; i < heard.lost.size() && heard.lost[i] < group.first + group.size; ++i) {
      ++group.lost;
      if (heard.locals[i].payload != nullptr) {
        ++group.covered;
      } else {
        uncovered_.push_back(heard.lost[i]);
      }
    }
    damage_.push_back(group);
  }
}

void GroupDecoder::find_factors(const Damage& group, const PacketOut* factors) {
  if (group.covered == 0 || group.size == 1) return;
  const HeardLayer& heard = context_.heard;
  std::array<Substitution, kMaxGroupPackets / 2> substitutions;
  for (std::uint32_t i = 0; i < group.covered; ++i) {
    substitutions[i] = {static_cast<std::uint8_t>(heard.lost[group.first_lost + i] - group.first),
                        heard.locals[group.first_lost + i].row};
  }
  invert_local_rows(group.size, std::span(substitutions).first(group.covered), factors);
}

// Takes each uncovered packet to be a unit vector, so that every share is a row of factors.
void GroupDecoder::invert_globals(RepairRows& rows) {
  const HeardLayer& heard = context_.heard;
  const std::size_t lines = lines_of(uncovered_.size());
  const std::span<const PacketOut> shares = shares_.take(heard.lost.size(), lines);
  columns_.clear();
  inputs_.resize(heard.sources.size());
  std::size_t earlier = 0;
  for (const Damage& group : damage_) {
    const std::uint32_t shortfall = group.lost - group.covered;
    for (std::uint32_t i = 0; i < group.covered && shortfall > 0; ++i) {
      const std::uint32_t lost = group.first_lost + i;
      std::fill_n(shares[lost], lines * kCacheLine, 0);
      for (std::size_t u = earlier; u < earlier + shortfall; ++u) {
        shares[lost][u] = factors_[lost][uncovered_[u] - group.first];
      }
      columns_.push_back(heard.lost[lost]);
      inputs_[heard.lost[lost]] = shares[lost];
    }
    earlier += shortfall;
  }
  context_.invert(uncovered_.size(), [&](std::uint32_t row, PacketOut equation) {
    const std::uint8_t* factors = rows.dense(row);
    std::ranges::transform(uncovered_, equation, [&](std::uint32_t c) { return factors[c]; });
    const PacketIn addend = equation;
    context_.kernel.multiply({{&equation, 1}, &addend, &factors, columns_, inputs_.data(), lines});
    return true;
  });
}

void GroupDecoder::recover_covered(const Damage& group) {
  const HeardLayer& heard = context_.heard;
  const std::uint32_t first = group.first_lost;
  for (std::uint32_t i = first; i < first + group.lost; ++i) {
    heard.sources[heard.lost[i]] =
        i < first + group.covered ? heard.locals[i].payload : zeros_.data();
  }
  if (group.covered == 0 || group.size == 1) return;  // A lone packet's local rows are copies.
  context_.multiply({.outputs = recovered_.subspan(first, group.covered),
                     .addends = zero_packets_.data(),
                     .rows = &factors_.packets()[first],
                     .columns = std::span(every_column_).first(group.size),
                     .inputs = &heard.sources[group.first],
                     .lines = heard.lines});
  for (std::uint32_t i = first; i < first + group.covered; ++i) {
    heard.sources[heard.lost[i]] = recovered_[i];
  }
}

void GroupDecoder::recover_uncovered(RepairRows& rows) {
  const HeardLayer& heard = context_.heard;
  chosen_rows_.clear();
  inputs_.clear();
  for (const std::uint32_t row : context_.inverter.chosen()) {
    chosen_rows_.push_back(rows.dense(row));
    inputs_.push_back(heard.repairs[row]);
  }
  const std::span<const PacketOut> remainders =
      context_.scratch.take(uncovered_.size(), heard.lines);
  context_.multiply({.outputs = remainders,
                     .addends = inputs_.data(),
                     .rows = chosen_rows_.data(),
                     .columns = std::span(every_column_).first(heard.sources.size()),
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
  if (group.covered == 0 || group.covered == group.lost) return;
  const HeardLayer& heard = context_.heard;
  columns_.clear();
  for (std::uint32_t i = group.covered; i < group.lost; ++i) {
    columns_.push_back(heard.lost[group.first_lost + i] - group.first);
  }
  context_.multiply({.outputs = recovered_.subspan(group.first_lost, group.covered),
                     .addends = &recovered_[group.first_lost],
                     .rows = &factors_.packets()[group.first_lost],
                     .columns = columns_,
                     .inputs = &heard.sources[group.first],
                     .lines = heard.lines});
}

}  // namespace layercast::inline coding
