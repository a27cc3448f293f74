#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace layercast::inline results {

// A host's name, such as "host-1" for host 0.
inline std::string host_name(std::uint32_t host) { return "host-" + std::to_string(host + 1); }

inline std::vector<std::string> host_names(std::span<const std::uint32_t> hosts) {
  std::vector<std::string> names;
  for (const std::uint32_t host : hosts) names.push_back(host_name(host));
  return names;
}

}  // namespace layercast::inline results
