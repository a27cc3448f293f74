#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/layout/layout.h"

namespace layercast::inline layout {

inline constexpr std::uint16_t kDefaultPort = 7400;

// The addresses in a list that commas, spaces or lines separate. A # begins a comment.
std::vector<std::string> split_addresses(std::string_view list);

// A file with one address a line. Throws BadInput for a line with more words.
std::vector<std::string> read_addresses(const Path& file);

// A new cluster with a node at each address. The nodes of one address, however it is spelt, get
// successive ports from `first_port` on. Those on loopback share no port with the others. Hosts
// with an empty address may turn up anywhere, so theirs begin after all others. Throws
// BadInput if that is not a valid layout.
Layout place_nodes(const std::map<RoleKind, std::vector<std::string>>& addresses,
                   std::uint32_t first_port);

}  // namespace layercast::inline layout
