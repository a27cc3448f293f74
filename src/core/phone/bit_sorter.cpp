#include "core/phone/bit_sorter.h"

#include <algorithm>
#include <array>

#include "core/channel/slot_bits.h"

namespace layercast::inline phone {
namespace {

constexpr std::size_t kSide = 64;
// Transposing costs as much as looking up the bits of so many sets.
constexpr std::size_t kFewestTogether = 4;

// A row of each of two squares of bits. Every CPU has such vectors.
using Rows [[gnu::vector_size(16)]] = std::uint64_t;
using Squares = std::array<Rows, kSide>;

// Of each block that is 2 kReach bits wide, swaps the quarters off the diagonal (Warren, "Hacker's
// Delight", 7-3). It takes eight rows that lie kApart from each other.
template <std::size_t kReach, std::size_t kApart>
void swap_quarters(std::array<Rows, 8>& rows) {
  constexpr std::uint64_t kLow = ~std::uint64_t{0} / ((std::uint64_t{1} << kReach) + 1);
  constexpr std::size_t kStep = kReach / kApart;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    if ((i & kStep) != 0) continue;
    const Rows differ = (rows[i] >> kReach ^ rows[i + kStep]) & kLow;
    rows[i] ^= differ << kReach;
    rows[i + kStep] ^= differ;
  }
  if constexpr (kReach > kApart) swap_quarters<kReach / 2, kApart>(rows);
}

template <std::size_t kApart>
void swap_in_eights(Squares& squares) {
  for (std::size_t eight = 0; eight < 8; ++eight) {
    Rows* const first = &squares[eight * (8 / kApart)];
    std::array<Rows, 8> rows;
    for (std::size_t i = 0; i < rows.size(); ++i) rows[i] = first[i * kApart];
    swap_quarters<4 * kApart, kApart>(rows);
    for (std::size_t i = 0; i < rows.size(); ++i) first[i * kApart] = rows[i];
  }
}

void transpose(Squares& squares) {
  swap_in_eights<8>(squares);
  swap_in_eights<1>(squares);
}

void sort_alone(const BitSorter::Set& set, std::span<const std::uint32_t> order) {
  for (std::size_t word = 0; word < order.size() / kSide; ++word) {
    std::uint64_t bits = 0;
    for (std::size_t i = kSide; i-- > 0;)
      bits = 2 * bits + has_slot(set.from, order[word * kSide + i]);
    set.to[word] = bits;
  }
}

}  // namespace

void BitSorter::sort(std::span<const Set> sets, std::span<const std::uint32_t> order) {
  while (sets.size() >= kFewestTogether) {
    const std::size_t some = std::min(sets.size(), kSide);
    sort_together(sets.first(some), order);
    sets = sets.subspan(some);
  }
  for (const Set& set : sets) sort_alone(set, order);
}

// An odd last word goes into both squares.
void BitSorter::sort_together(std::span<const Set> sets, std::span<const std::uint32_t> order) {
  Squares squares{};
  const std::size_t words = sets.front().from.size();
  by_bit_.resize(words * kSide);
  for (std::size_t word = 0; word < words; word += 2) {
    const std::size_t next = std::min(word + 1, words - 1);
    for (std::size_t i = 0; i < sets.size(); ++i)
      squares[i] = Rows{sets[i].from[word], sets[i].from[next]};
    transpose(squares);
    for (std::size_t i = 0; i < kSide; ++i) {
      by_bit_[word * kSide + i] = squares[i][0];
      by_bit_[next * kSide + i] = squares[i][1];
    }
  }
  const std::size_t sorted_words = order.size() / kSide;
  for (std::size_t word = 0; word < sorted_words; word += 2) {
    const std::size_t next = std::min(word + 1, sorted_words - 1);
    for (std::size_t i = 0; i < kSide; ++i)
      squares[i] = Rows{by_bit_[order[word * kSide + i]], by_bit_[order[next * kSide + i]]};
    transpose(squares);
    for (std::size_t i = 0; i < sets.size(); ++i) {
      sets[i].to[word] = squares[i][0];
      sets[i].to[next] = squares[i][1];
    }
  }
}

}  // namespace layercast::inline phone
