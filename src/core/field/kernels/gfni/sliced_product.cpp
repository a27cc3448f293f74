#include "core/field/kernels/gfni/sliced_product.h"

#ifdef __x86_64__

#include <algorithm>
#include <utility>
#include <vector>

#include "core/field/kernels/gfni/bit_planes.h"

namespace layercast::inline field {
namespace {

using Vector = Gfni::Vector;
using Loops = VectorLoops<Gfni>;

// A product is cut into parts of at most this many inputs and outputs, to stay in the caches.
constexpr std::size_t kPartBlocks = 32;
constexpr std::size_t kPart = kPartBlocks * kBlock;
constexpr std::size_t kPartOutputs = 128;
constexpr std::size_t kTileBlocks = 8;  // Blocks of outputs in registers at a time.

template <typename Method>
constexpr auto kEachSummand = std::make_index_sequence<Method::kSummands.size()>();
constexpr auto kEachPlane = std::make_index_sequence<kBlock>();

// For one block of outputs: each summand's matrix of bits for each block of inputs.
template <typename Method>
struct alignas(kCacheLine) Matrices {
  std::uint64_t of[Method::kSummands.size()][kPartBlocks];
};

// For one block of outputs: each summand's result.
template <typename Method>
struct Results {
  Vector of[Method::kSummands.size()];
};

// Step 1, for one line of each input. A block's inputs go in reverse, as GFNI numbers a matrix.
LAYERCAST_INLINE void slice_inputs(const PacketIn* inputs, std::size_t at,
                                   std::span<LineBlock> planes) {
  for (LineBlock& block : planes) {
    LineBlock bytes;
    LAYERCAST_UNROLL for (std::size_t i = 0; i < kBlock; ++i) {
      const PacketIn line = *inputs++ + at;
      bytes.of[kBlock - 1 - i] = Loops::load(line);
      __builtin_prefetch(line + kCacheLine, 0, 2);
    }
    block = slice(bytes);
  }
}

// Picks a list of columns out of rows, a run of rising columns at a time.
class ColumnPicker {
 public:
  explicit ColumnPicker(std::span<const std::uint32_t> columns) {
    for (std::uint32_t i = 0; i < columns.size();) {
      Run run{columns[i], i, 1};
      while (++i < columns.size() && columns[i] > columns[i - 1] && columns[i] - run.from < 64) {
        run.picked |= std::uint64_t{1} << (columns[i] - run.from);
      }
      runs_[count_++] = run;
    }
  }

  // Writes up to a cache line of zeros after the last.
  LAYERCAST_INLINE void pick(const std::uint8_t* row, std::uint8_t* out) const {
    for (const Run& run : std::span(runs_, count_)) {
      Gfni::pick(row + run.from, run.picked, out + run.to);
    }
  }

 private:
  struct Run {
    std::uint32_t from;
    std::uint32_t to;
    std::uint64_t picked;
  };

  Run runs_[kPart];
  std::size_t count_ = 0;
};

// Sliced across its rows, each word of factors is a matrix that lies on its side.
template <typename Method, std::size_t... kSummand>
LAYERCAST_INLINE void store_matrices(const LineBlock& factors, std::size_t first_block,
                                     Matrices<Method>& matrices,
                                     std::index_sequence<kSummand...> /*each*/) {
  const __m512i transposing = _mm512_set1_epi64(0x0102040810204080);
  LineBlock planes = slice(factors);
  LAYERCAST_UNROLL for (Vector& plane : planes.of) plane = Gfni::times(transposing, __m512i(plane));
  (Loops::store(&matrices.of[kSummand][first_block],
                sum_of<Method::kSummands[kSummand].of_factor>(planes.of)),
   ...);
}

// Step 2. Rows past the last output hold anything, and their results are dropped.
template <typename Method>
LAYERCAST_TARGET void slice_factors(const Product& part, Matrices<Method>* matrices) {
  const ColumnPicker picker(part.columns);
  alignas(kCacheLine) std::uint8_t picked[kBlock][kPart + kCacheLine] = {};
  for (std::size_t first = 0; first < part.outputs.size(); first += kBlock, ++matrices) {
    for (std::size_t r = 0; r < std::min(kBlock, part.outputs.size() - first); ++r) {
      picker.pick(part.rows[first + r], picked[r]);
    }
    for (std::size_t column = 0; column < part.columns.size(); column += kCacheLine) {
      LineBlock factors;
      LAYERCAST_UNROLL for (std::size_t r = 0; r < kBlock; ++r) {
        factors.of[r] = Loops::load(&picked[r][column]);
      }
      store_matrices(factors, column / kBlock, *matrices, kEachSummand<Method>);
    }
  }
}

// GCC 12 would spend an instruction of its own on spreading the matrix over a register.
LAYERCAST_INLINE Vector times(Vector plane, const std::uint64_t& matrix) {
#ifdef __clang__
  // Clang 14 encodes a short displacement wrongly if it folds this load into the instruction.
  __m512i spread = _mm512_set1_epi64(matrix);
  asm("" : "+v"(spread));
  return Gfni::times(__m512i(plane), spread);
#else
  Vector product;
  asm("vgf2p8affineqb $0, %2%{1to8%}, %1, %0" : "=v"(product) : "v"(plane), "m"(matrix));
  return product;
#endif
}

// Step 3, for one summand and kRows blocks of outputs.
template <std::size_t kSummand, std::size_t kRows, typename Method>
LAYERCAST_INLINE void multiply_planes(std::span<const LineBlock> inputs,
                                      const Matrices<Method>* matrices, Results<Method>* results) {
  constexpr std::uint32_t kFrom = Method::kSummands[kSummand].of_input;
  Vector sums[kRows] = {};
  std::size_t next = inputs.size() % 2;
  if (next != 0) {
    const Vector only = sum_of<kFrom>(inputs[0].of);
    LAYERCAST_UNROLL for (std::size_t r = 0; r < kRows; ++r) {
      sums[r] = times(only, matrices[r].of[kSummand][0]);
    }
  }
  for (; next != inputs.size(); next += 2) {
    const Vector first = sum_of<kFrom>(inputs[next].of);
    const Vector second = sum_of<kFrom>(inputs[next + 1].of);
    LAYERCAST_UNROLL for (std::size_t r = 0; r < kRows; ++r) {
      const std::uint64_t* pair = &matrices[r].of[kSummand][next];
      sums[r] = Gfni::add(sums[r], times(first, pair[0]), times(second, pair[1]));
    }
  }
  LAYERCAST_UNROLL for (std::size_t r = 0; r < kRows; ++r) results[r].of[kSummand] = sums[r];
}

// Step 3, for at most kRows blocks of outputs.
template <std::size_t kRows, typename Method, std::size_t... kSummand>
LAYERCAST_TARGET void multiply_tile(std::span<const LineBlock> inputs,
                                    std::span<const Matrices<Method>> matrices,
                                    Results<Method>* results,
                                    std::index_sequence<kSummand...> each) {
  if constexpr (kRows > 1) {
    if (matrices.size() < kRows) return multiply_tile<kRows - 1>(inputs, matrices, results, each);
  }
  (multiply_planes<kSummand, kRows>(inputs, matrices.data(), results), ...);
}

// Step 4, for one block of outputs.
template <typename Method, std::size_t... kPlane>
LAYERCAST_INLINE void store_outputs(const Results<Method>& results, const Product& part,
                                    std::size_t first, std::size_t at,
                                    std::index_sequence<kPlane...> /*each*/) {
  const LineBlock sums = slice({sum_of<summands_of<Method>(kPlane)>(results.of)...});
  const Product block = part.for_outputs(first, std::min(kBlock, part.outputs.size() - first));
  LAYERCAST_UNROLL for (std::size_t r = 0; r < kBlock; ++r) {
    if (r < block.outputs.size()) {
      Loops::store(block.outputs[r] + at, sums.of[r] ^ Loops::load(block.addends[r] + at));
    }
  }
}

template <typename Method>
LAYERCAST_TARGET void multiply_part(const Product& part) {
  static thread_local std::vector<Matrices<Method>> memory;
  const std::size_t row_blocks = divide_up(part.outputs.size(), kBlock);
  memory.resize(std::max(memory.size(), row_blocks));
  const std::span<Matrices<Method>> matrices = memory;
  slice_factors(part, matrices.data());

  // The last block is filled up with any input, whose factors are zero there.
  const std::size_t blocks = divide_up(part.columns.size(), kBlock);
  PacketIn inputs[kPart] = {};
  for (std::size_t i = 0; i < blocks * kBlock; ++i) {
    inputs[i] = part.inputs[part.columns[i < part.columns.size() ? i : 0]];
  }

  const std::size_t tile = divide_up(row_blocks, divide_up(row_blocks, kTileBlocks));
  LineBlock planes[kPartBlocks];
  Results<Method> results[kTileBlocks];
  for (std::size_t at = 0; at < part.lines * kCacheLine; at += kCacheLine) {
    slice_inputs(inputs, at, {planes, blocks});
    for (std::size_t first = 0; first < row_blocks; first += tile) {
      const std::size_t count = std::min(tile, row_blocks - first);
      multiply_tile<kTileBlocks, Method>({planes, blocks}, matrices.subspan(first, count), results,
                                         kEachSummand<Method>);
      for (std::size_t i = 0; i < count; ++i) {
        store_outputs(results[i], part, (first + i) * kBlock, at, kEachPlane);
      }
    }
  }
}

}  // namespace

// The costs are measured cycles for each line.
template <typename Method>
std::size_t SlicedProduct<Method>::outputs_worth_slicing(const Product& product) {
  constexpr std::size_t kPlainBlock = 72;
  constexpr std::size_t kSlicedBlock = Method::kSummands.size() + 1;
  constexpr std::size_t kSlicingPackets = 60;
  constexpr std::size_t kSlicingFactors = 36;  // Once for all lines.
  constexpr std::size_t kFewestInBlock = 4;

  const std::size_t rows = (product.outputs.size() + kBlock - kFewestInBlock) / kBlock;
  if (rows == 0) return 0;
  const std::size_t outputs = std::min(rows * kBlock, product.outputs.size());
  const std::size_t columns = divide_up(product.columns.size(), kBlock);
  const std::size_t sliced = rows * columns * (kSlicedBlock + kSlicingFactors / product.lines) +
                             (rows + columns) * kSlicingPackets;
  const std::size_t plain = outputs * product.columns.size() * kPlainBlock / (kBlock * kBlock);
  return sliced < plain ? outputs : 0;
}

template <typename Method>
void SlicedProduct<Method>::multiply(const Product& product) {
  const std::size_t blocks = divide_up(product.outputs.size(), kBlock);
  const std::size_t parts = divide_up(product.outputs.size(), kPartOutputs);
  if (parts > 0) {
    product.for_each_part(divide_up(blocks, parts) * kBlock, kPart, multiply_part<Method>);
  }
}

template struct SlicedProduct<Karatsuba>;
template struct SlicedProduct<PlaneByPlane>;

}  // namespace layercast::inline field

#endif
