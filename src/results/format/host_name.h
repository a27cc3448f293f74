#pragma once

#include <cstdint>
#include <string>

namespace layercast::inline results {

// A host's name, such as "host-1" for host 0.
inline std::string host_name(std::uint32_t host) { return "host-" + std::to_string(host + 1); }

}  // namespace layercast::inline results
