#include "core/coding/shortfall.h"

#include <bit>

namespace layercast::inline coding {
namespace {

bool has_bit(std::span<const std::uint64_t> bits, std::uint32_t i) {
  return (bits[i / 64] >> (i % 64) & 1) != 0;
}

std::uint32_t count_among(std::span<const std::uint64_t> heard,
                          std::span<const std::uint32_t> numbers) {
  std::uint32_t count = 0;
  for (const std::uint32_t number : numbers) count += has_bit(heard, number);
  return count;
}

}  // namespace

void ShortfallFinder::reset(const LayerAllocation& layer, std::uint32_t seed) {
  first_copies_ = std::min(layer.source_packets, layer.packets);
  rows_.reset(seed, layer.source_packets, layer.code.weight);
  further_copies_.clear();
  xor_packets_.clear();
  dense_packets_.clear();
  for (std::uint32_t number = first_copies_; number < layer.packets; ++number) {
    const PacketKind kind = layer.role_of(number).kind;
    (kind == PacketKind::kSource ? further_copies_
     : kind == PacketKind::kXor  ? xor_packets_
                                 : dense_packets_)
        .push_back(number);
  }
}

XorOutcome ShortfallFinder::find(std::span<const std::uint64_t> heard) {
  find_lost(heard);
  XorOutcome outcome{.lost = static_cast<std::uint32_t>(lost_.size())};
  const auto hears = [&](std::uint32_t row) { return has_bit(heard, xor_packets_[row]); };
  if (solver_.peel(rows_, lost_, xor_packets_.size(), hears)) return outcome;

  outcome.dense_heard = count_among(heard, dense_packets_);
  const std::uint32_t rows_heard = count_among(heard, xor_packets_);
  if (rows_heard + outcome.dense_heard < outcome.lost) {
    outcome.shortfall = outcome.lost - rows_heard;
    return outcome;
  }
  solver_.eliminate();
  outcome.inactive = solver_.inactive().size();
  outcome.shortfall = solver_.shortfall();
  return outcome;
}

void ShortfallFinder::find_lost(std::span<const std::uint64_t> heard) {
  lost_.clear();
  for (std::uint32_t first = 0; first < first_copies_; first += 64) {
    const std::uint64_t sent = ~std::uint64_t{0} >> (64 - std::min(first_copies_ - first, 64U));
    for (std::uint64_t bits = ~heard[first / 64] & sent; bits != 0; bits &= bits - 1) {
      lost_.push_back(first + std::countr_zero(bits));
    }
  }
  for (std::uint32_t column = first_copies_; column < rows_.columns(); ++column) {
    lost_.push_back(column);
  }
  const std::size_t copies = further_copies_.size();
  for (std::size_t first = 0; first < copies && !lost_.empty(); first += rows_.columns()) {
    std::size_t kept = 0;
    for (const std::uint32_t column : lost_) {
      lost_[kept] = column;
      kept += first + column >= copies || !has_bit(heard, further_copies_[first + column]);
    }
    lost_.resize(kept);
  }
}

}  // namespace layercast::inline coding
