// Loops that share their turns out among the process's one pool of threads.
//
// Whoever starts a loop takes turns too, and then waits only for turns that have begun. So loops
// may nest, and may run under a lock. The pool starts with the first loop, and sleeps while it is
// idle.
#pragma once

#include <array>
#include <cstddef>
#include <functional>

namespace layercast::inline base {

// How many threads a loop may have. At first, one for each core that the process may run on. With
// 1, no pool is started. Returns the number before.
std::size_t use_threads(std::size_t threads);

// Calls work(0) to work(count - 1), and begins them in that order. After an exception no further
// call begins, and one of the exceptions is thrown on.
void in_parallel(std::size_t count, std::size_t most_at_once,
                 const std::function<void(std::size_t)>& work);

template <typename... Jobs>
void side_by_side(std::size_t most_at_once, const Jobs&... jobs) {
  const std::array<std::function<void()>, sizeof...(jobs)> all{std::cref(jobs)...};
  in_parallel(all.size(), most_at_once, [&](std::size_t index) { all[index](); });
}

}  // namespace layercast::inline base
