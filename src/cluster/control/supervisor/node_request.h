#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster/tower/tower.h"
#include "core/base/files.h"

namespace layercast::inline control {

struct NodeRequest {
  Path cluster;
  std::string name;
  Path data_directory;
  TowerOptions tower;
  // In place of those in the layout.
  std::optional<std::string> address;
  std::optional<std::uint32_t> port;
};

inline bool is_host(const NodeRequest& request) {
  return request.name.starts_with(name_of(RoleKind::kHost));
}

}  // namespace layercast::inline control
