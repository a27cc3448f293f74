#include "core/coding/shortfall.h"

#include <algorithm>
#include <numeric>

namespace layercast::inline coding {
namespace {

constexpr std::uint32_t kNotSent = ~0U;

bool has_bit(std::span<const std::uint64_t> bits, std::uint32_t i) {
  return i != kNotSent && (bits[i / 64] >> (i % 64) & 1) != 0;
}

std::uint32_t count_among(std::span<const std::uint64_t> heard,
                          std::span<const std::uint32_t> numbers) {
  std::uint32_t count = 0;
  for (const std::uint32_t number : numbers) count += has_bit(heard, number);
  return count;
}

}  // namespace

void ShortfallFinder::reset(const LayerAllocation& layer, std::uint32_t seed) {
  rows_.reset(seed, layer.source_packets, layer.code.weight);
  source_packets_.assign(std::size_t{layer.code.copies} * layer.source_packets, kNotSent);
  xor_packets_.clear();
  dense_packets_.clear();
  xor_order_.clear();
  xor_limit_ = 0;
  for (std::uint32_t number = 0; number < layer.packets; ++number) {
    const PacketRole role = layer.role_of(number);
    if (role.kind == PacketKind::kSource) {
      std::size_t copy = role.index;
      while (source_packets_[copy] != kNotSent) copy += layer.source_packets;
      source_packets_[copy] = number;
    } else if (role.kind == PacketKind::kXor) {
      xor_packets_.push_back(number);
      xor_order_.push_back(role.index);
      xor_limit_ = std::max(xor_limit_, role.index + 1);
    } else {
      dense_packets_.push_back(number);
    }
  }
}

XorOutcome ShortfallFinder::find(std::span<const std::uint64_t> heard) {
  const std::span<const std::uint32_t> lost = find_lost(heard);
  XorOutcome outcome{.lost = static_cast<std::uint32_t>(lost.size())};
  const auto hears = [&](std::uint32_t i) { return has_bit(heard, xor_packets_[i]); };
  if (solver_.peel(rows_, lost, xor_order_, xor_limit_, hears)) return outcome;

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

std::span<const std::uint32_t> ShortfallFinder::find_lost(std::span<const std::uint64_t> heard) {
  lost_.resize(rows_.columns());
  std::iota(lost_.begin(), lost_.end(), 0);
  std::span<std::uint32_t> lost = lost_;
  for (std::size_t copy = 0; copy < source_packets_.size(); copy += lost_.size()) {
    std::size_t kept = 0;
    for (const std::uint32_t column : lost) {
      lost[kept] = column;
      kept += !has_bit(heard, source_packets_[copy + column]);
    }
    lost = lost.first(kept);
  }
  return lost;
}

}  // namespace layercast::inline coding
