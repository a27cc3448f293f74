// Runs one piece of code in the widest vectors that the CPU has. The code must give the same bits
// at every width, so it never sums floats across a vector or lets one word affect another.
#pragma once

#include <cstddef>
#include <cstdint>

namespace layercast::inline base {

template <std::size_t Words>
struct Width {
  static constexpr std::size_t kWords = Words;
  using Vector [[gnu::vector_size(Words * sizeof(std::uint64_t))]] = std::uint64_t;
};

#if defined(__x86_64__)
[[gnu::target("avx512f"), gnu::flatten]] void in_avx512(const auto& work) { work(Width<8>()); }
[[gnu::target("avx2"), gnu::flatten]] void in_avx2(const auto& work) { work(Width<4>()); }
#endif

// Calls work(Width<N>()), compiled with all that it calls for vectors of N words.
void in_widest_vectors(const auto& work) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512f")) return in_avx512(work);
  if (__builtin_cpu_supports("avx2")) return in_avx2(work);
#endif
  work(Width<2>());
}

}  // namespace layercast::inline base
