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

#include "core/field/sums.h"

namespace layercast::inline field {

// Two words, the low one first. As an element of GF(2^128) modulo x^128 + x^7 + x^2 + x + 1, bit i
// is the coefficient of x^i.
using HashLane = std::array<std::uint64_t, 2>;

// Some bytes of one lane of a packet, which are hashed as zeros.
struct Blank {
  std::uint32_t packet = 0;
  std::uint32_t lane = 0;               // From the packet's start.
  std::array<std::uint8_t, 64> bits{};  // Of its line: ones in those bytes.
};

struct HashKey {
  std::vector<HashLane> packets;
  std::array<HashLane, 2> points{};  // The variable of the lines, and that of the lanes.
  std::vector<Blank> blanks;         // By lane, and no two for the same one of a packet.
};

// The same lines of every packet.
struct HashedLines {
  std::uint8_t* base;
  std::span<const Place> places;
  std::size_t first;
  std::size_t count;
};

// Starts as zeros.
using HashState = std::array<HashLane, 4>;

struct LineHash {
  std::string_view name;
  std::size_t vector_bytes;
  // Takes in the next lines. Meanwhile it does the sums `beside` on as many lines from the same
  // base. Those wait for loads and the hash for products, so together they take less than in turn.
  // They must write to none of the places that are hashed.
  void (*absorb)(const HashedLines& lines, const HashKey& key, HashState& state,
                 const Sums& beside);
  HashLane (*finish)(const HashKey& key, const HashState& state);
};

// Those that this CPU can run, the fastest first. The last needs no special instruction.
std::span<const LineHash* const> usable_line_hashes();

}  // namespace layercast::inline field
