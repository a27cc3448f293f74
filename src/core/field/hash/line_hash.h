// A universal hash of K packets, taken a cache line of each at a time. There is a loop for each
// width of carry-less multiplication, and all give the same value.
//
//                  line 0                          line 1
//   packet 0   a b | a b | a b | a b      a b | a b | a b | a b     words of 64 bits
//   packet 1   a b | a b | a b | a b      a b | a b | a b | a b
//               s     s     s     s        s     s     s     s      the sum of each column
//
// A column's sum is that of (a + k) (b + k'), as polynomials over GF(2), where k and k' are the
// packet's key: the carry-less NH of Lemire and Kaser's CLHASH. The sums are then the coefficients
// of a polynomial over GF(2^128), with one variable for the lines and one for a line's four lanes.
//
// Take two different inputs of the same shape, with L lines to a packet. Under a uniform key, their
// values differ by any given amount with a chance of at most 2^-64 + (L + 2) 2^-128.
// journal/decisions/checksum.md has the proof.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace layercast::inline field {

// Where a packet's strip lies, in bytes from a base (strips.h).
using Place = std::int32_t;

// Two words, the low one first. As an element of GF(2^128) modulo x^128 + x^7 + x^2 + x + 1, bit i
// is the coefficient of x^i.
using HashLane = std::array<std::uint64_t, 2>;

struct HashKey {
  std::vector<HashLane> packets;
  std::array<HashLane, 2> points{};  // The variable of the lines, and that of the lanes.
};

// Starts as zeros.
using HashState = std::array<HashLane, 4>;

struct LineHash {
  std::string_view name;
  std::size_t vector_bytes;
  // Takes in the next lines of all the packets, which start at these places.
  void (*absorb)(const std::uint8_t* base, std::span<const Place> places, std::size_t lines,
                 const HashKey& key, HashState& state);
  HashLane (*finish)(const HashKey& key, const HashState& state);
};

// Those that this CPU can run, the fastest first. The last needs no special instruction.
std::span<const LineHash* const> usable_line_hashes();

}  // namespace layercast::inline field
