// The message of registry.proto, as a plain value.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/layout/layout.h"

namespace layercast::inline control {

inline constexpr const char* kRegistryService = "registry";

struct RegistryEntry {
  const Node* node = nullptr;  // In the layout.
  Location location;
  // Orders a node's entries. It is 0 for the place that a cluster.toml gives.
  std::uint64_t moves = 0;

  bool operator==(const RegistryEntry&) const = default;
};

struct RegistryNews {
  std::vector<RegistryEntry> entries;
  // In the listener's first message: the address that the dialler's link comes from.
  std::string seen_at;

  bool operator==(const RegistryNews&) const = default;
};

std::string serialize(const RegistryNews& news);

// Without what is malformed, or is about a node that the layout lacks.
RegistryNews parse_registry_news(std::string_view bytes, const Layout& layout);

}  // namespace layercast::inline control
