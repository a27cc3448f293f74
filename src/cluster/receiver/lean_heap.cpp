#include "cluster/receiver/lean_heap.h"

#include <malloc.h>

#include <algorithm>
#include <vector>

#include "cluster/receiver/cohorts.h"
#include "core/base/bytes.h"

namespace layercast::inline receiver {
namespace {

// What is kept is still there while the next segment's headers are sorted. With that, the stack and
// the program's own data, a receiver of one phone stays under 1 MB.
constexpr std::size_t kBytesPerPhone = std::size_t{560} << 10;

// A buffer that grows would leave holes in the heap, so from this size on it gets its own pages.
constexpr int kLargeBlock = 32 << 10;

std::size_t bytes_in_use() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

}  // namespace

LeanHeap::LeanHeap(std::uint32_t phones) : allowance_(bytes_in_use() + phones * kBytesPerPhone) {
  mallopt(M_MMAP_THRESHOLD, kLargeBlock);
  mallopt(M_TRIM_THRESHOLD, -1);  // Only when asked.
  mallopt(M_TOP_PAD, 0);
  trim();
}

std::size_t LeanHeap::first_bytes(const Scenario& scenario, std::uint32_t phones) {
  constexpr std::size_t kScratchBytes = 128 << 10;
  constexpr std::size_t kPhoneBytesPerSlot = 48;
  constexpr std::size_t kMostBytes = 16 << 20;
  const std::size_t cohort = std::min(kLargestCohort, (phones + 1) / 2);
  return std::min(kMostBytes,
                  (phones > 1 ? kScratchBytes : 0) + cohort * scenario.budget * kPhoneBytesPerSlot);
}

void LeanHeap::touch(const Scenario& scenario, std::uint32_t phones) {
  const Bytes small_block(kLargeBlock / 2);
  const std::vector<Bytes> touched(first_bytes(scenario, phones) / small_block.size(), small_block);
}

bool LeanHeap::is_overgrown() const {
  // Counting walks the free lists, which is a hundredth of a large receiver's time.
  constexpr std::size_t kNeverReached = 1000 * kBytesPerPhone;
  return allowance_ < kNeverReached && bytes_in_use() > allowance_;
}

void LeanHeap::trim() { malloc_trim(0); }

}  // namespace layercast::inline receiver
