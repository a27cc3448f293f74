#include "core/coding/solvers/dense_decoder.h"

namespace layercast::inline coding {

void DenseDecoder::decode(RepairRows& rows) {
  invert(rows);
  if (!context_.has_full_rank()) return;

  const HeardLayer& heard = context_.heard;
  context_.recover([&](std::span<const PacketOut> recovered) {
    context_.multiply(context_.inverter.solution(recovered, remove_known(rows), heard.lines));
    for (std::size_t i = 0; i < recovered.size(); ++i) heard.sources[heard.lost[i]] = recovered[i];
  });
}

void DenseDecoder::invert(RepairRows& rows) {
  const HeardLayer& heard = context_.heard;
  lost_bits_.assign(divide_up(heard.sources.size(), 64), 0);
  for (const std::uint32_t column : heard.lost) {
    lost_bits_[column / 64] |= std::uint64_t{1} << (column % 64);
  }
  context_.invert(heard.lost.size(), [&](std::uint32_t row, PacketOut equation) {
    context_.kernel.pick(rows.dense(row), lost_bits_, equation);
    return true;
  });
}

// Returns the chosen repair packets as combinations of the lost packets alone.
const PacketIn* DenseDecoder::remove_known(RepairRows& rows) {
  const HeardLayer& heard = context_.heard;
  chosen_rows_.clear();
  chosen_repairs_.clear();
  for (const std::uint32_t row : context_.inverter.chosen()) {
    chosen_rows_.push_back(rows.dense(row));
    chosen_repairs_.push_back(heard.repairs[row]);
  }
  known_.resize(heard.sources.size());
  std::size_t known = 0;
  for (std::uint32_t column = 0; column < known_.size(); ++column) {
    known_[known] = column;
    known += heard.sources[column] != nullptr;
  }
  if (known == 0) return chosen_repairs_.data();

  const std::span<const PacketOut> remainders =
      context_.scratch.take(heard.lost.size(), heard.lines);
  context_.multiply({.outputs = remainders,
                     .addends = chosen_repairs_.data(),
                     .rows = chosen_rows_.data(),
                     .columns = std::span(known_).first(known),
                     .inputs = heard.sources.data(),
                     .lines = heard.lines});
  return remainders.data();
}

}  // namespace layercast::inline coding
