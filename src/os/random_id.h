#pragma once

#include <cstdint>

namespace layercast::inline os {

// A fresh identifier from the system's entropy. Never 0.
std::uint64_t random_id();

}  // namespace layercast::inline os
