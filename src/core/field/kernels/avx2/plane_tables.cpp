#include "core/field/kernels/avx2/plane_tables.h"

#ifdef __x86_64__

#include <immintrin.h>

#include <algorithm>
#include <limits>

#define LAYERCAST_TARGET [[gnu::target("avx2")]]
#include "core/field/kernels/summands.h"
#include "core/field/kernels/vector_loops.h"
#include "core/field/packet_buffer.h"

namespace layercast::inline field {
namespace {

using Vector [[gnu::vector_size(32), gnu::may_alias]] = std::uint64_t;

constexpr std::size_t kPlanes = 8;
constexpr std::size_t kSummands = Karatsuba::kSummands.size();
constexpr std::size_t kInputsInTable = 4;
// Inputs go this many at a time, so that their tables fit the first-level cache.
constexpr std::size_t kChunk = 32;
constexpr std::size_t kTables = kChunk / kInputsInTable;
constexpr std::size_t kMaxOutputs = 48;  // Their sums take 166 kB.
// One vector of each plane comes from this many bytes of a packet.
constexpr std::size_t kGroupBytes = kPlanes * sizeof(Vector);
constexpr std::size_t kMaxGroups = 4;

// In every byte, bit b of vector i changes places with bit i of vector b.
LAYERCAST_INLINE void transpose(Vector (&vectors)[kPlanes]) {
  constexpr std::uint64_t kStaying[] = {0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f};
  LAYERCAST_UNROLL for (unsigned stage = 0; stage < 3; ++stage) {
    const unsigned step = 1 << stage;
    LAYERCAST_UNROLL for (unsigned i = 0; i < kPlanes; ++i) {
      if ((i & step) != 0) continue;
      const Vector differ = (vectors[i] >> step ^ vectors[i + step]) & kStaying[stage];
      vectors[i + step] ^= differ;
      vectors[i] ^= differ << step;
    }
  }
}

// For each summand, one bit for each column of a chunk: that sum of its factor's bits.
using Picks = std::array<std::uint32_t, kSummands>;

LAYERCAST_INLINE Picks picks_of(const std::uint8_t* row, std::span<const std::uint32_t> columns) {
  alignas(Vector) std::uint8_t factors[kChunk] = {};
  for (std::size_t i = 0; i < columns.size(); ++i) factors[i] = row[columns[i]];
  const Vector bytes = *reinterpret_cast<const Vector*>(factors);
  Picks picks{};
  LAYERCAST_UNROLL for (unsigned bit = 0; bit < kPlanes; ++bit) {
    const std::uint32_t plane = _mm256_movemask_epi8(__m256i(bytes << (7 - bit)));
    LAYERCAST_UNROLL for (std::size_t s = 0; s < kSummands; ++s) {
      if ((Karatsuba::kSummands[s].of_factor >> bit & 1) != 0) picks[s] ^= plane;
    }
  }
  return picks;
}

// The product for kGroups groups of bytes from `at` on. The last may reach past the packets' end.
template <std::size_t kGroups>
class Strip {
 public:
  LAYERCAST_TARGET static void multiply(const Product& product, std::size_t at, void* memory) {
    Strip strip(product, at, *static_cast<Memory*>(memory));
    for (auto rest = product.columns; !rest.empty();) {
      const std::size_t count = std::min(kChunk, rest.size());
      strip.add_chunk(rest.first(count));
      rest = rest.subspan(count);
    }
    for (std::size_t r = 0; r < product.outputs.size(); ++r) strip.store_output(r);
  }

  struct Plane {
    Vector of[kGroups];

    LAYERCAST_INLINE void operator^=(const Plane& other) {
      LAYERCAST_UNROLL for (std::size_t g = 0; g < kGroups; ++g) of[g] ^= other.of[g];
    }

    // Plain assignment would go through narrower registers.
    LAYERCAST_INLINE void set(const Plane& other) {
      LAYERCAST_UNROLL for (std::size_t g = 0; g < kGroups; ++g) of[g] = other.of[g];
    }
  };

  struct Memory {
    Plane tables[kTables][1 << kInputsInTable];
    Plane inputs[kPlanes][kChunk];
    Plane sums[kSummands * kMaxOutputs];  // By summand, then by output.
  };

 private:
  Strip(const Product& product, std::size_t at, Memory& memory)
      : product_(product),
        at_(at),
        vectors_((product.lines * kCacheLine - at) / sizeof(Vector)),
        memory_(memory) {
    std::memset(memory.sums, 0, kSummands * product.outputs.size() * sizeof(Plane));
    for (auto& table : memory.tables) std::memset(&table[0], 0, sizeof(Plane));
  }

  // Past the last column, the inputs hold anything and no bit picks them.
  LAYERCAST_TARGET void add_chunk(std::span<const std::uint32_t> columns) {
    const std::size_t rows = product_.outputs.size();
    for (std::size_t i = 0; i < columns.size(); ++i) slice_input(i, product_.inputs[columns[i]]);
    Picks picks[kMaxOutputs];
    for (std::size_t r = 0; r < rows; ++r) picks[r] = picks_of(product_.rows[r], columns);

    Plane* sum = memory_.sums;
    for (std::size_t s = 0; s < kSummands; ++s) {
      for (std::size_t t = 0; t * kInputsInTable < columns.size(); ++t)
        fill_table(t, Karatsuba::kSummands[s].of_input);
      for (std::size_t r = 0; r < rows; ++r) add_entries(picks[r][s], *sum++);
    }
  }

  LAYERCAST_INLINE void slice_input(std::size_t input, PacketIn packet) {
    const auto* from = reinterpret_cast<const Vector*>(packet + at_);
    for (std::size_t g = 0; g < kGroups; ++g) {
      Vector group[kPlanes];
      LAYERCAST_UNROLL for (std::size_t i = 0; i < kPlanes; ++i) {
        group[i] = from[std::min(g * kPlanes + i, vectors_ - 1)];
      }
      transpose(group);
      LAYERCAST_UNROLL for (std::size_t b = 0; b < kPlanes; ++b) memory_.inputs[b][input].of[g] =
          group[b];
    }
  }

  // Two groups at a time are a cache line, and as many as the registers hold.
  template <std::size_t kFirst = 0>
  LAYERCAST_INLINE void fill_table(std::size_t table, unsigned planes) {
    constexpr std::size_t kCount = std::min<std::size_t>(2, kGroups - kFirst);
    Vector inputs[kInputsInTable][kCount] = {};
    for (unsigned rest = planes; rest != 0; rest &= rest - 1) {
      const Plane* from = &memory_.inputs[std::countr_zero(rest)][table * kInputsInTable];
      LAYERCAST_UNROLL for (std::size_t i = 0; i < kInputsInTable; ++i) {
        LAYERCAST_UNROLL for (std::size_t g = 0; g < kCount; ++g) inputs[i][g] ^=
            from[i].of[kFirst + g];
      }
    }
    // In the order of a Gray code, so that each entry is one XOR from the last.
    Plane* const entries = memory_.tables[table];
    Vector entry[kCount] = {};
    LAYERCAST_UNROLL for (unsigned i = 1; i < 1 << kInputsInTable; ++i) {
      LAYERCAST_UNROLL for (std::size_t g = 0; g < kCount; ++g) {
        entry[g] ^= inputs[std::countr_zero(i)][g];
        asm("" : "+x"(entry[g]));  // Keeps the compiler from reordering the XORs into spills.
        entries[i ^ i >> 1].of[kFirst + g] = entry[g];
      }
    }
    if constexpr (kFirst + kCount < kGroups) fill_table<kFirst + kCount>(table, planes);
  }

  LAYERCAST_INLINE void add_entries(std::uint32_t picks, Plane& sum) {
    Plane total;
    total.set(sum);
    LAYERCAST_UNROLL for (std::size_t t = 0; t < kTables; ++t) {
      const Plane* entry =
          &memory_.tables[0][picks >> t * kInputsInTable & ((1 << kInputsInTable) - 1)];
      asm("" : "+r"(entry));  // Leaves the table and the group to constant displacements.
      total ^= entry[t << kInputsInTable];
    }
    sum.set(total);
  }

  LAYERCAST_TARGET void store_output(std::size_t row) {
    const std::size_t rows = product_.outputs.size();
    const auto* addend = reinterpret_cast<const Vector*>(product_.addends[row] + at_);
    auto* output = reinterpret_cast<Vector*>(product_.outputs[row] + at_);
    for (std::size_t g = 0; g < kGroups; ++g) {
      Vector group[kPlanes] = {};
      LAYERCAST_UNROLL for (std::size_t s = 0; s < kSummands; ++s) {
        const Vector sum = memory_.sums[s * rows + row].of[g];
        LAYERCAST_UNROLL for (std::size_t b = 0; b < kPlanes; ++b) {
          if ((Karatsuba::kSummands[s].to >> b & 1) != 0) group[b] ^= sum;
        }
      }
      transpose(group);
      for (std::size_t i = g * kPlanes; i < std::min((g + 1) * kPlanes, vectors_); ++i) {
        output[i] = addend[i] ^ group[i % kPlanes];
      }
    }
  }

  const Product& product_;
  std::size_t at_;
  std::size_t vectors_;  // From `at_` to the packets' end.
  Memory& memory_;
};

void multiply_part(const Product& part) {
  constexpr std::array kByGroups{Strip<1>::multiply, Strip<2>::multiply, Strip<3>::multiply,
                                 Strip<kMaxGroups>::multiply};
  static thread_local AlignedBytes memory(sizeof(Strip<kMaxGroups>::Memory));
  const std::size_t bytes = part.lines * kCacheLine;
  for (std::size_t at = 0; at < bytes; at += kMaxGroups * kGroupBytes) {
    kByGroups[std::min(divide_up(bytes - at, kGroupBytes), kMaxGroups) - 1](part, at,
                                                                            memory.data());
  }
}

}  // namespace

bool is_worth_plane_tables(const Product& product) {
  // Where the two ways were measured to be level.
  constexpr std::size_t kFewestOutputs = 24;
  constexpr std::size_t kFewestTerms = 1200;
  const std::size_t outputs = product.outputs.size();
  const std::size_t bytes = product.lines * kCacheLine;
  const bool fills_groups = 4 * bytes >= 3 * round_up(bytes, kGroupBytes);
  return outputs >= kFewestOutputs && outputs * product.columns.size() >= kFewestTerms &&
         fills_groups;
}

void multiply_by_plane_tables(const Product& product) {
  const std::size_t rows = product.outputs.size();
  product.for_each_part(divide_up(rows, divide_up(rows, kMaxOutputs)),
                        std::numeric_limits<std::size_t>::max(), multiply_part);
}

}  // namespace layercast::inline field

#endif
