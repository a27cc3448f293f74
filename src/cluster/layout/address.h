#pragma once

#include <cstdint>
#include <string>

namespace layercast::inline layout {

enum class AddressKind { kMalformed, kHostName, kIpv4, kIpv6 };

// Judged by the text alone: no name is looked up.
AddressKind kind_of_address(const std::string& address);
bool is_loopback(const std::string& address);
// Whether it is an IP address of one of this machine's interfaces.
bool is_of_this_machine(const std::string& address);

// The one spelling of an address. `localhost` is 127.0.0.1.
std::string canonical_address(const std::string& address);
// The same, but ::1 is 127.0.0.1 too. It is equal for all spellings of one machine's address.
std::string machine_at(const std::string& address);

// "address:port", as a URL has it.
std::string with_port(const std::string& address, std::uint16_t port);

// A host name as a certificate must have it (RFC 5280, section 4.2.1.6).
std::string without_final_dot(std::string address);

}  // namespace layercast::inline layout
