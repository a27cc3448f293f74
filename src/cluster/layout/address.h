#pragma once

#include <cstdint>
#include <string>

namespace layercast::inline layout {

enum class AddressKind { kMalformed, kHostName, kIpv4, kIpv6 };

// Judged by the text alone: no name is looked up.
AddressKind kind_of_address(const std::string& address);
bool is_loopback(const std::string& address);

// "address:port", as a URL has it.
std::string with_port(const std::string& address, std::uint16_t port);

}  // namespace layercast::inline layout
