#pragma once

#include <cstddef>
#include <cstdint>

#include "core/scenario/scenario.h"

namespace layercast::inline receiver {

// Keeps the heap of a receiver's process small. The phones' scratch buffers grow to fit the worst
// segment so far, so over a match every receiver would come to hold the worst case.
class LeanHeap {
 public:
  // Gives back all that has been freed.
  explicit LeanHeap(std::uint32_t phones);

  // Touches what the first segment will surely need.
  static void touch(const Scenario& scenario, std::uint32_t phones);

  // More has been allocated since construction than so many phones should keep. No system call.
  bool is_overgrown() const;

  // Gives back to the kernel all that has been freed.
  static void trim();

  // About what each phone of a cohort takes, and the scratch that all but a lone phone keep.
  static std::size_t first_bytes(const Scenario& scenario, std::uint32_t phones);

 private:
  std::size_t allowance_;
};

}  // namespace layercast::inline receiver
