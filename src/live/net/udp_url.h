// Addresses as FFmpeg writes them: udp://239.1.1.1:5004?ttl=4&localaddr=10.0.0.2
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace layercast::inline live {

struct UdpUrl {
  // A name, or an address without brackets. Empty to listen on every IPv4 address.
  std::string host;
  std::uint16_t port = 0;
  std::optional<std::uint8_t> ttl;
  // A name or an address. Empty to go by the routes.
  std::string interface;

  // Without the options.
  std::string text() const;
  bool operator==(const UdpUrl&) const = default;
};

bool is_udp_url(std::string_view text);

// An `interface` that is given takes the place of `localaddr`. Throws BadInput.
UdpUrl parse_udp_url(std::string_view text,
                     const std::optional<std::string>& interface = std::nullopt);

}  // namespace layercast::inline live
