// Any CPU. A product is the sum of the operand's doublings that the factor's bits select, which
// needs only shifts and logic on plain words.
#define LAYERCAST_TARGET
#include "field/gf256.h"
#include "field/make_kernel.h"

namespace layercast {
namespace {

struct Portable {
  using Vector [[gnu::vector_size(16)]] = std::uint64_t;
  using SignedBytes [[gnu::vector_size(16)]] = std::int8_t;
  using UnsignedBytes [[gnu::vector_size(16)]] = std::uint8_t;
  struct PerBit {
    Vector of[8];
  };
  using Operand = PerBit;
  using Factor = PerBit;
  static constexpr std::size_t kTileRows = 4;
  static constexpr std::size_t kTileVectors = 4;
  static constexpr std::size_t kRowVectors = 8;
  static constexpr bool kPairsInputs = false;

  static Operand operand(Vector vector) {
    Operand doublings;
    for (Vector& doubling : doublings.of) {
      doubling = vector;
      const auto overflows = UnsignedBytes(SignedBytes(vector) < 0);
      vector = Vector((UnsignedBytes(vector) + UnsignedBytes(vector)) ^
                      (overflows & gf256::times_x(0x80)));
    }
    return doublings;
  }

  static Factor factor(std::uint8_t byte) {
    Factor masks;
    for (unsigned bit = 0; bit < 8; ++bit) masks.of[bit] = Vector{} - (byte >> bit & 1U);
    return masks;
  }

  static Vector times(const Operand& doublings, const Factor& masks) {
    Vector sum{};
    for (unsigned bit = 0; bit < 8; ++bit) sum ^= doublings.of[bit] & masks.of[bit];
    return sum;
  }

  static Vector add(Vector a, Vector b, Vector c) { return a ^ b ^ c; }

  static Vector times_halves(Vector vector) { return (vector & 0xffffffff) * (vector >> 32); }

  static Vector swap_pairs(Vector vector) { return Vector{vector[1], vector[0]}; }

  static void join(const std::uint8_t* end, std::size_t count, const std::uint8_t* next,
                   Vector* stripe) {
    join_in_memory(end, count, next, stripe);
  }
};

}  // namespace

extern constexpr Kernel kPortableKernel = make_kernel<Portable>("portable");

}  // namespace layercast
