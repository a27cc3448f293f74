#define LAYERCAST_TARGET
#include "core/field/kernels/small_solver.h"

namespace layercast::inline field {
namespace {

struct Lanes {
  using Bytes = std::array<std::uint8_t, 64>;

  static Bytes add_where(Bytes bytes, std::uint64_t bits, int x) {
    for (; bits != 0; bits &= bits - 1) bytes[std::countr_zero(bits)] += x;
    return bytes;
  }

  static std::uint64_t equal(const Bytes& bytes, int x) {
    std::uint64_t bits = 0;
    for (std::size_t i = 0; i < bytes.size(); ++i) bits |= std::uint64_t{bytes[i] == x} << i;
    return bits;
  }

  static void xor_where(std::uint32_t* words, std::uint32_t bits, std::uint32_t x) {
    for (; bits != 0; bits &= bits - 1) words[std::countr_zero(bits)] ^= x;
  }

  static void xor_if(std::uint32_t* words, std::uint32_t bit, std::uint32_t x) {
    for (std::size_t i = 0; i < 32; ++i) words[i] ^= (words[i] & bit) != 0 ? x : 0;
  }
};

}  // namespace

bool solve_portably(SmallSystem& system) { return solve_small<Lanes>(system); }

}  // namespace layercast::inline field
