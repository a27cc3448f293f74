#include "core/coding/solvers/free_unknowns.h"

#include <cstring>
#include <numeric>

#include "core/coding/solvers/decode_context.h"

namespace layercast::inline coding {
namespace {

// Bit i becomes the low bit of byte i.
constexpr std::uint64_t spread(std::uint8_t bits) {
  constexpr std::uint64_t kOnes = 0x0101010101010101;
  return ((bits * kOnes & 0x8040201008040201) + 0x7f * kOnes) >> 7 & kOnes;
}

}  // namespace

const Inverter& FreeUnknowns::invert(const XorSystem& system, RepairRows& rows,
                                     std::span<const std::uint32_t> heard, PacketBuffer& scratch) {
  sort_inactive(system);
  spread_shares(system, scratch);
  const std::size_t lines = lines_of(system.inactive().size());
  share_factors_.take(heard.size(), lines);
  inverter_.reset(system.shortfall());
  for (std::uint32_t i = 0; i < heard.size() && !inverter_.complete(); ++i) {
    const std::uint8_t* const factors = rows.dense(heard[i]);
    for (Term* term = terms_.data(); const std::uint32_t column : system.touched()) {
      term++->factor = factors[column];
    }
    kernel_.combine(share_factors_[i], terms_, 1, lines);
    kernel_.pick(share_factors_[i], is_free_, inverter_.equation());
    inverter_.add(i);
  }
  inverter_.flush();
  if (!inverter_.complete()) return inverter_;

  of_sources_.clear();
  of_inactive_.clear();
  for (const std::uint32_t i : inverter_.chosen()) {
    of_sources_.push_back(rows.dense(heard[i]));
    of_inactive_.push_back(share_factors_[i]);
  }
  every_column_.resize(rows.xor_matrix().columns());
  std::iota(every_column_.begin(), every_column_.end(), 0);
  operands_.clear();
  addresses_.clear();
  return inverter_;
}

void FreeUnknowns::sort_inactive(const XorSystem& system) {
  const std::size_t count = system.inactive().size();
  is_free_.assign(divide_up(count, 64), ~std::uint64_t{0});
  is_free_.back() >>= -count % 64;
  pivoted_.clear();
  for (const XorSystem::Pivot& pivot : system.pivots()) {
    is_free_[pivot.unknown / 64] ^= std::uint64_t{1} << (pivot.unknown % 64);
    pivoted_.push_back(pivot.unknown);
  }
}

// Makes a term of each touched column's shares, with a byte for each bit.
void FreeUnknowns::spread_shares(const XorSystem& system, PacketBuffer& scratch) {
  const std::size_t count = system.inactive().size();
  terms_.resize(system.touched().size());
  scratch.take(terms_.size(), lines_of(count));
  for (std::size_t i = 0; i < terms_.size(); ++i) {
    const std::uint64_t* const shares = system.shares_of(system.touched()[i]);
    const PacketOut bytes = scratch[i];
    terms_[i].packet = bytes;
    for (std::size_t bit = 0; bit < count; bit += 8) {
      const std::uint64_t eight = spread(shares[bit / 64] >> (bit % 64));
      std::memcpy(bytes + bit, &eight, sizeof eight);
    }
  }
}

void FreeUnknowns::run(PacketOut base, std::size_t lines) {
  if (addresses_.empty()) {
    addresses_.resize(operands_.size());
    std::ranges::transform(operands_, addresses_.begin(), [=](Place at) { return base + at; });
  }
  const std::size_t count = of_sources_.size();
  const std::span<const PacketOut> own = std::span(addresses_).last(3 * count);
  const std::span<const PacketOut> sums = own.subspan(count, count);
  multiply({.outputs = sums,
            .addends = own.data(),
            .rows = of_sources_.data(),
            .columns = every_column_,
            .inputs = addresses_.data(),
            .lines = lines});
  multiply({.outputs = sums,
            .addends = sums.data(),
            .rows = of_inactive_.data(),
            .columns = pivoted_,
            .inputs = &addresses_[every_column_.size()],
            .lines = lines});
  multiply(inverter_.solution(own.last(count), sums.data(), lines));
}

void FreeUnknowns::multiply(const Product& product) const {
  multiply_within(allowed_, product, kernel_.multiply);
}

}  // namespace layercast::inline coding
