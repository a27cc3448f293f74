#include "core/coding/dense_decoder.h"

namespace layercast::inline coding {

void DenseDecoder::decode(RepairRows& rows) {
  invert(rows);
  if (!bench_.has_full_rank()) return;

  const HeardLayer& heard = bench_.heard;
  bench_.recover([&](std::span<const PacketOut> recovered) {
    bench_.multiply(bench_.inverter.solution(recovered, remove_known(rows), heard.lines));
    for (std::size_t i = 0; i < recovered.size(); ++i) heard.sources[heard.lost[i]] = recovered[i];
  });
}

void DenseDecoder::invert(RepairRows& rows) {
  const HeardLayer& heard = bench_.heard;
  lost_bits_.assign(divide_up(heard.sources.size(), 64), 0);
  for (const std::uint32_t column : heard.lost) {
    lost_bits_[column / 64] |= std::uint64_t{1} << (column % 64);
  }
  bench_.invert(heard.lost.size(), [&](std::uint32_t row, PacketOut equation) {
    bench_.kernel.pick(rows.dense(row), lost_bits_, equation);
    return true;
  });
}

// Returns the chosen repair packets as combinations of the lost packets alone.
const PacketIn* DenseDecoder::remove_known(RepairRows& rows) {
  const HeardLayer& heard = bench_.heard;
  chosen_rows_.clear();
  chosen_repairs_.clear();
  for (const std::uint32_t row : bench_.inverter.chosen()) {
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

  const std::span<const PacketOut> remainders = bench_.scratch.take(heard.lost.size(), heard.lines);
  bench_.multiply({.outputs = remainders,
                   .addends = chosen_repairs_.data(),
                   .rows = chosen_rows_.data(),
                   .columns = std::span(known_).first(known),
                   .inputs = heard.sources.data(),
                   .lines = heard.lines});
  return remainders.data();
}

}  // namespace layercast::inline coding
