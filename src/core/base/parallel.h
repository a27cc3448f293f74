#pragma once

#include <cstddef>
#include <functional>

namespace layercast::inline base {

// Enough to hide a wait, while each thread may hold much memory.
inline constexpr std::size_t kFewThreads = 6;

// Calls work(0) to work(count - 1) on up to so many threads, and no more than the machine has
// cores. After an exception no further call begins, and one of the exceptions is thrown on.
void in_parallel(std::size_t count, std::size_t threads,
                 const std::function<void(std::size_t)>& work);

}  // namespace layercast::inline base
