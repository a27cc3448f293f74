#include "cluster/layout/placement.h"

#include <algorithm>
#include <iterator>
#include <limits>
#include <sstream>

#include "core/base/files.h"
#include "os/random_id.h"

namespace layercast::inline layout {

std::vector<std::string> split_addresses(std::string_view list) {
  std::vector<std::string> addresses;
  std::istringstream lines{std::string(without_byte_order_mark(list))};
  for (std::string line; std::getline(lines, line);) {
    std::ranges::replace(line, ',', ' ');
    std::istringstream words(line.substr(0, line.find('#')));
    addresses.insert(addresses.end(), std::istream_iterator<std::string>(words), {});
  }
  return addresses;
}

Layout place_nodes(const std::map<RoleKind, std::vector<std::string>>& addresses,
                   std::uint32_t first_port) {
  constexpr std::uint64_t kTooHigh = std::numeric_limits<std::uint16_t>::max();
  Layout layout{.cluster_id = random_id()};
  std::map<std::string, std::uint64_t> placed;
  for (const auto& [role, list] : addresses) {
    std::uint32_t index = 0;
    for (const std::string& address : list) {
      const std::uint16_t port = std::min(first_port + kPortsPerNode * placed[address]++, kTooHigh);
      layout.nodes.push_back({role, index++, address, port});
    }
  }
  validate(layout);
  return layout;
}

}  // namespace layercast::inline layout
