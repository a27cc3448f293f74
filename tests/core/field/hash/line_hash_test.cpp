#include "core/field/hash/line_hash.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <string>

#include "core/base/bytes.h"
#include "core/base/random.h"

namespace layercast {
namespace {

__extension__ using Wide = unsigned __int128;

Wide wide(const HashLane& lane) { return Wide{lane[1]} << 64 | lane[0]; }

// A bit at a time. The product of two words is too short to be reduced.
Wide field_product(Wide a, Wide b) {
  Wide product = 0;
  for (int bit = 127; bit >= 0; --bit) {
    product = product << 1 ^ (product >> 127) * 0x87 ^ (b >> bit & 1) * a;
  }
  return product;
}

// Random packets, which lie in memory in reverse, and a random key.
struct Input {
  Input(Random& random, std::size_t packets, std::size_t lines_of_each)
      : lines(lines_of_each), bytes(packets * lines * kCacheLine) {
    const auto lane = [&] { return HashLane{random.next(), random.next()}; };
    std::ranges::generate(bytes, [&] { return random.next(); });
    for (std::size_t i = 1; i <= packets; ++i) {
      places.push_back((packets - i) * lines * kCacheLine);
      key.packets.push_back(lane());
    }
    key.points = {lane(), lane()};
  }

  std::uint64_t word(std::size_t packet, std::size_t i) const {
    std::uint64_t value = 0;
    std::memcpy(&value, &bytes[places[packet] + 8 * i], sizeof value);
    return value;
  }

  void flip(std::size_t packet, std::size_t i, std::uint64_t bits) {
    const std::uint64_t value = word(packet, i) ^ bits;
    std::memcpy(&bytes[places[packet] + 8 * i], &value, sizeof value);
  }

  Wide by_definition() const {
    Wide value = 0;
    for (std::size_t lane = 0; lane < 4; ++lane) {
      Wide of_lane = 0;
      for (std::size_t i = 2 * lane; i < 8 * lines; i += 8) {
        of_lane = field_product(of_lane, wide(key.points[0]));
        for (std::size_t p = 0; p < places.size(); ++p) {
          of_lane ^=
              field_product(word(p, i) ^ key.packets[p][0], word(p, i + 1) ^ key.packets[p][1]);
        }
      }
      value = field_product(value, wide(key.points[1])) ^ of_lane;
    }
    return value;
  }

  Wide by(const LineHash& hash, std::size_t strip_lines = 2) const {
    return Input(*this).with_sums(hash, strip_lines, {});
  }

  Wide with_sums(const LineHash& hash, std::size_t strip_lines, const Sums& beside) {
    HashState state{};
    for (std::size_t line = 0; line < lines; line += strip_lines) {
      hash.absorb({&bytes[line * kCacheLine], places, line, std::min(strip_lines, lines - line)},
                  key, state, beside);
    }
    return wide(hash.finish(key, state));
  }

  std::size_t lines;
  AlignedBytes bytes;
  std::vector<Place> places;
  HashKey key;
};

TEST(LineHash, EveryLoopGivesTheDefinedValueInStripsOfAnyWidth) {
  Random random(Stream::kLayerBytes, {});
  for (const std::size_t packets : {1, 2, 3, 8, 33}) {
    for (const std::size_t lines : {1, 2, 7, 19}) {
      Input input(random, packets, lines);
      // Words of all ones are the worst case for the carries of the plain loop.
      for (const std::size_t i : {0, 1})
        input.flip(0, i, ~(input.word(0, i) ^ input.key.packets[0][i]));
      const Wide defined = input.by_definition();
      for (const LineHash* hash : usable_line_hashes()) {
        for (std::size_t width = 1; width <= lines; ++width) {
          ASSERT_TRUE(input.by(*hash, width) == defined)
              << hash->name << ", " << packets << " packets of " << lines << " by " << width;
        }
      }
    }
  }
}

TEST(LineHash, TakesBlankBytesAsZeros) {
  Random random(Stream::kLayerBytes, {});
  for (std::uint32_t first_lane = 0; first_lane < 38; ++first_lane) {
    Input input(random, 3, 10);
    Input cleared = input;
    for (std::uint32_t i = 0; i < 6; ++i) {
      Blank& blank = input.key.blanks.emplace_back(Blank{i % 3, first_lane + i / 2});
      for (int byte = 0; byte < 5; ++byte) {
        const std::size_t at = blank.lane * sizeof(HashLane) + random.below(sizeof(HashLane));
        blank.bits[at % kCacheLine] = 0xff;
        cleared.bytes[cleared.places[blank.packet] + at] = 0;
      }
    }
    const Wide defined = cleared.by_definition();
    for (const LineHash* hash : usable_line_hashes()) {
      for (const std::size_t width : {1, 2, 3, 10})
        ASSERT_TRUE(input.by(*hash, width) == defined) << hash->name << ", lane " << first_lane;
    }
  }
}

// Each sum takes the one before it, and all go to packets that are not hashed.
TEST(LineHash, DoesAnyNumberOfSumsMeanwhile) {
  Random random(Stream::kLayerBytes, {});
  for (int trial = 0; trial < 100; ++trial) {
    const std::size_t hashed = 1 + random.below(20);
    const std::size_t terms = 1 + random.below(6);
    Input input(random, hashed + random.below(15), 1 + random.below(10));
    AlignedBytes expected = input.bytes;
    std::vector<Place> program;
    for (std::size_t output = hashed; output < input.places.size(); ++output) {
      Bytes sum(input.lines * kCacheLine);
      for (std::size_t term = 0; term < terms; ++term) {
        program.push_back(input.places[term == 0 ? output - 1 : random.below(output)]);
        for (std::size_t i = 0; i < sum.size(); ++i) sum[i] ^= expected[program.back() + i];
      }
      std::ranges::copy(sum, &expected[program.emplace_back(input.places[output])]);
    }
    input.places.resize(hashed);
    const Wide defined = input.by_definition();
    for (const LineHash* hash : usable_line_hashes()) {
      Input used = input;
      ASSERT_TRUE(used.with_sums(*hash, 1 + random.below(10), {program, terms}) == defined);
      ASSERT_TRUE(used.bytes == expected) << hash->name << ", trial " << trial;
    }
  }
}

// Two packets get the same flip, as when decoding copies it. It is missed if the words beside the
// flipped ones are equal once keyed. So with all but a few of those 64 bits forced, the misses can
// be counted.
int misses_of_a_copied_flip(int trials, int free_bits) {
  Random random(Stream::kCorruption, {});
  int misses = 0;
  for (int trial = 0; trial < trials; ++trial) {
    Input input(random, 2, 2);
    const std::size_t flipped = random.below(16);
    const std::size_t beside = flipped ^ 1;
    const std::uint64_t difference = input.word(0, beside) ^ input.key.packets[0][beside % 2] ^
                                     input.word(1, beside) ^ input.key.packets[1][beside % 2];
    input.flip(1, beside, difference >> free_bits << free_bits);
    const Wide before = input.by(*usable_line_hashes().front());
    const std::uint64_t bit = std::uint64_t{1} << random.below(64);
    for (const std::size_t packet : {0, 1}) input.flip(packet, flipped, bit);
    misses += input.by(*usable_line_hashes().front()) == before;
  }
  return misses;
}

TEST(LineHash, MissesACopiedFlipOnlyIfAll64BitsConspire) {
  EXPECT_EQ(misses_of_a_copied_flip(100, 0), 100);
  EXPECT_NEAR(misses_of_a_copied_flip(8000, 3), 1000, 120);
  EXPECT_NEAR(misses_of_a_copied_flip(8000, 6), 125, 45);
  EXPECT_EQ(misses_of_a_copied_flip(8000, 32), 0);
}

TEST(LineHash, SeesAnyTwoColumnsOrPacketsSwapped) {
  Random random(Stream::kLayerBytes, {});
  const LineHash& hash = *usable_line_hashes().front();
  const Input input(random, 3, 3);
  for (std::size_t a = 0; a < 12; ++a) {
    for (std::size_t b = 0; b < a; ++b) {
      Input swapped = input;
      for (const Place place : input.places) {
        std::uint8_t* packet = &swapped.bytes[place];
        std::swap_ranges(packet + 16 * a, packet + 16 * (a + 1), packet + 16 * b);
      }
      EXPECT_TRUE(swapped.by(hash) != input.by(hash)) << a << " and " << b;
    }
  }
  Input swapped = input;
  std::swap(swapped.places[0], swapped.places[2]);
  EXPECT_TRUE(swapped.by(hash) != input.by(hash));
}

}  // namespace
}  // namespace layercast
