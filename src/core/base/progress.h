#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace layercast::inline base {

// Told how far long work has come: `done` of `total` steps of `task`. Called from one thread at
// a time, as often as the worker likes.
using Progress =
    std::function<void(std::string_view task, std::uint64_t done, std::uint64_t total)>;

inline void no_progress(std::string_view /*task*/, std::uint64_t /*done*/,
                        std::uint64_t /*total*/) {}

}  // namespace layercast::inline base
