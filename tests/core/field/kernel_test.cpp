// Every kernel against ISA-L's one-byte multiplication.
#include "core/field/kernel.h"

#include <gmock/gmock.h>
#include <isa-l/erasure_code.h>

#include <cstdlib>
#include <numeric>

#include "core/base/error.h"
#include "core/base/random.h"
#include "core/field/gf256.h"
#include "core/field/packet_buffer.h"
#include "core/field/strips.h"
#include "support/each_kernel.h"

namespace layercast {
namespace {

// Each packet is an allocation of its own, so that a sanitizer sees a step past its end.
struct Packets {
  Packets(std::size_t count, std::size_t lines, Random& random, std::uint8_t mask = 0xff) {
    for (std::size_t i = 0; i < count; ++i) {
      for (std::uint8_t& byte : bytes.emplace_back(lines * kCacheLine)) byte = random.next() & mask;
      pointers.push_back(bytes.back().data());
    }
  }

  std::vector<AlignedBytes> bytes;
  std::vector<PacketOut> pointers;
};

void add_multiple(AlignedBytes& sum, std::uint8_t factor, PacketIn packet) {
  for (std::size_t i = 0; i < sum.size(); ++i) sum[i] ^= gf_mul(factor, packet[i]);
}

void check_product(std::size_t rows, std::size_t inputs, std::size_t lines, std::uint8_t mask,
                   void (*multiply)(const Product&)) {
  Random random(Stream::kCoefficients, {rows, inputs, lines});
  const Packets in(inputs, lines, random);
  const Packets addends(rows, lines, random);
  const Packets factors(rows, lines_of(inputs), random, mask);
  const Packets out(rows, lines, random);
  std::vector<std::uint32_t> columns;
  for (std::uint32_t column = 0; column < inputs; ++column) {
    if (column % 5 != 4) columns.push_back(column);
  }
  if (!columns.empty()) std::swap(columns[columns.size() / 3], columns.back());

  multiply(Product{out.pointers, addends.pointers.data(), factors.pointers.data(), columns,
                   in.pointers.data(), lines});

  std::vector<AlignedBytes> expected = addends.bytes;
  for (std::size_t r = 0; r < rows; ++r) {
    for (const std::uint32_t c : columns) {
      add_multiple(expected[r], factors.bytes[r][c], in.pointers[c]);
    }
  }
  ASSERT_TRUE(out.bytes == expected) << rows << " by " << inputs << ", " << lines << " lines";
}

TEST(Gf256, AgreesWithIsal) {
  for (unsigned a = 0; a < 256; ++a) {
    for (unsigned b = 0; b < 256; ++b) ASSERT_EQ(gf256::product(a, b), gf_mul(a, b));
  }
  for (unsigned a = 1; a < 256; ++a) ASSERT_EQ(gf256::inverse(a), gf_inv(a));
}

using Kernels = KernelTest;
LAYERCAST_FOR_EACH_KERNEL(Kernels);

TEST_P(Kernels, MultiplyEveryByteByEveryFactor) {
  AlignedBytes all(256);
  for (unsigned byte = 0; byte < all.size(); ++byte) all[byte] = byte;
  for (unsigned factor = 0; factor < 256; ++factor) {
    AlignedBytes found(all.size());
    AlignedBytes expected(all.size());
    const Term term{all.data(), static_cast<std::uint8_t>(factor)};
    kernel().combine(found.data(), {&term, 1}, 1, lines_of(all.size()));
    add_multiple(expected, factor, all.data());
    ASSERT_EQ(found, expected);
  }
}

TEST_P(Kernels, MultiplyMatricesOfEveryShape) {
  for (std::size_t rows = 0; rows <= 17; ++rows) {
    for (const std::size_t inputs : {0, 1, 2, 3, 11, 12}) {
      for (const std::size_t lines : {1, 2, 3, 4, 7, 16, 22}) {
        check_product(rows, inputs, lines, 0xff, kernel().multiply);
      }
    }
  }
}

TEST_P(Kernels, AddStripsOfAnyLengthWithZerosAfterThem) {
  Random random(Stream::kCoefficients, {});
  Strips strips(kernel());
  for (const std::size_t bytes : {1, 64, 65, 66, 128, 191, 1000}) {
    const Packets in(1 + bytes % 6, lines_of(bytes), random);
    const std::vector<PacketIn> packets(in.pointers.begin(), in.pointers.end());
    AlignedBytes expected(lines_of(bytes) * kCacheLine);
    for (const PacketIn packet : packets) add_multiple(expected, 1, packet);
    std::fill(expected.begin() + bytes, expected.end(), 0);

    for (StripShape shape{1}; shape.lines <= 9; ++shape.lines) {
      std::vector<Place> program;
      while (program.size() < packets.size()) program.push_back(shape.of_packet(program.size()));
      program.push_back(shape.of_scratch(0));
      AlignedBytes sum(expected.size(), 0xee);
      strips.for_each(shape, packets, bytes, 1, [&](const Strip& strip) {
        kernel().add_strips(strip.base, {program, packets.size()}, strip.lines);
        std::copy_n(strip.base + program.back(), strip.lines * kCacheLine, &sum[strip.at]);
      });
      EXPECT_EQ(sum, expected) << bytes << " in strips of " << shape.lines;
    }
  }
}

TEST_P(Kernels, MultiplyMatricesLargeEnoughForPlanesOrTables) {
  for (std::size_t rows = 12; rows <= 75; rows += 3) {
    check_product(rows, 60 + rows, 3, 0xff, kernel().multiply);
  }
  for (const std::size_t inputs : {320, 321, 700}) {
    check_product(260, inputs, 1, 0xff, kernel().multiply);
  }
}

TEST_P(Kernels, MultiplyLargeMatricesOfPacketsOfAnyLength) {
  for (const std::size_t lines : {3, 5, 8, 11, 13, 16, 17, 22})
    check_product(70, 45, lines, 0xff, kernel().multiply);
}

TEST_P(Kernels, MultiplyBinaryMatrices) {
  for (const std::size_t rows : {1, 5, 6, 13, 70}) {
    for (const std::size_t inputs : {0, 1, 30, 70, 600, 100, 170}) {
      check_product(rows, inputs, 3, 1, kernel().multiply_binary);
    }
  }
}

TEST_P(Kernels, CombineAndAddAnyNumberOfTerms) {
  Random random(Stream::kCoefficients, {});
  for (std::size_t count = 0; count <= 5; ++count) {
    for (std::size_t lines = 1; lines <= 33; ++lines) {
      const Packets in(count, lines, random);
      const Packets out(2, lines, random);
      const std::uint8_t scale = random.next();
      std::vector<Term> terms;
      std::vector<AlignedBytes> expected(2, AlignedBytes(lines * kCacheLine));
      for (const PacketIn packet : in.pointers) {
        terms.push_back({packet, static_cast<std::uint8_t>(random.next())});
        add_multiple(expected[0], gf_mul(scale, terms.back().factor), packet);
        add_multiple(expected[1], 1, packet);
      }
      kernel().combine(out.pointers[0], terms, scale, lines);
      kernel().add(out.pointers[1], terms, lines);
      ASSERT_TRUE(out.bytes == expected) << count << " terms, " << lines << " lines";
    }
  }
}

TEST_P(Kernels, EliminateByEachRowsOwnFactor) {
  Random random(Stream::kCoefficients, {});
  for (std::size_t lines = 1; lines <= 5; ++lines) {
    const Packets rows(7, lines, random);
    const Packets pivot(1, lines, random);
    std::vector<AlignedBytes> expected = rows.bytes;
    for (AlignedBytes& row : expected) add_multiple(row, row[3], pivot.pointers[0]);
    kernel().eliminate(rows.pointers, 3, pivot.pointers[0], lines);
    ASSERT_TRUE(rows.bytes == expected) << lines << " lines";
  }
}

TEST_P(Kernels, PickColumnsInOrder) {
  Bytes row(131);
  std::iota(row.begin(), row.end(), 0);
  Bytes picked(5 + kCacheLine);
  kernel().pick(row.data(), std::array<std::uint64_t, 3>{0x8000000000000005, 0, 0b110},
                picked.data());
  picked.resize(5);
  EXPECT_THAT(picked, testing::ElementsAre(0, 2, 63, 129, 130));
}

TEST(KernelChoice, ThePortableOneIsAlwaysThere) {
  EXPECT_EQ(&kernel_named("portable"), usable_kernels().back());
}

TEST(KernelChoice, AnUnknownNameIsRefusedWithTheKnownOnes) {
  EXPECT_THAT([] { kernel_named("abacus"); },
              testing::ThrowsMessage<BadInput>(testing::ContainsRegex("abacus.*portable")));
}

TEST(KernelChoice, TheEnvironmentForcesOne) {
  if (usable_kernels().size() == 1) GTEST_SKIP() << "this CPU has one kernel";
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process, which has not chosen yet.
  EXPECT_EXIT(
      {
        setenv("LAYERCAST_KERNEL", "portable", 1);
        std::exit(kernel_name() == "portable" ? 0 : 1);
      },
      testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace layercast
