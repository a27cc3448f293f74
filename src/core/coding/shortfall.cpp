#include "core/coding/shortfall.h"

#include <bit>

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
  source_packets_.clear();
  xor_packets_.clear();
  dense_packets_.clear();
  for (std::uint32_t number = 0; number < layer.packets; ++number) {
    const PacketRole role = layer.role_of(number);
    if (role.kind == PacketKind::kSource) source_packets_.emplace_back(role.index, number);
    if (role.kind == PacketKind::kGlobal) dense_packets_.push_back(number);
    if (role.kind != PacketKind::kXor) continue;
    xor_packets_.resize(std::max<std::size_t>(xor_packets_.size(), role.index + 1), kNotSent);
    xor_packets_[role.index] = number;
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
  is_heard_.assign(rows_.columns(), 0);
  for (const auto& [column, number] : source_packets_) is_heard_[column] |= has_bit(heard, number);
  lost_.resize(rows_.columns());
  std::size_t count = 0;
  for (std::uint32_t column = 0; column < is_heard_.size(); ++column) {
    lost_[count] = column;
    count += is_heard_[column] == 0;
  }
  lost_.resize(count);
}

}  // namespace layercast::inline coding
