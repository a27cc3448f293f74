#include "cluster/layout/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "core/base/files.h"

namespace layercast::inline layout {
namespace {

constexpr std::size_t kLongestHostName = 253;
constexpr const char* kLoopback = "127.0.0.1";

bool parses_as(int family, const std::string& address) {
  in6_addr parsed{};
  return address.find('\0') == std::string::npos &&
         inet_pton(family, address.c_str(), &parsed) == 1;
}

bool is_host_name(const std::string& address) {
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  const bool numeric = address.find_first_not_of("0123456789.") == std::string::npos;
  const bool empty_label = ("." + address).find("..") != std::string::npos;
  return !numeric && !empty_label && address.size() <= kLongestHostName &&
         std::ranges::all_of(address, allowed);
}

}  // namespace

AddressKind kind_of_address(const std::string& address) {
  if (parses_as(AF_INET, address)) return AddressKind::kIpv4;
  if (parses_as(AF_INET6, address)) return AddressKind::kIpv6;
  return is_host_name(address) ? AddressKind::kHostName : AddressKind::kMalformed;
}

bool is_loopback(const std::string& address) {
  const std::string machine = machine_at(address);
  return machine.starts_with("127.") && parses_as(AF_INET, machine);
}

bool is_of_this_machine(const std::string& address) {
  const addrinfo wanted{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(address.c_str(), nullptr, &wanted, &found) != 0) return false;
  const Descriptor probe(socket(found->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool binds = bind(probe.get(), found->ai_addr, found->ai_addrlen) == 0;
  freeaddrinfo(found);
  return binds;
}

std::string canonical_address(const std::string& address) {
  if (in6_addr parsed{}; inet_pton(AF_INET6, address.c_str(), &parsed) == 1) {
    std::array<char, INET6_ADDRSTRLEN> text{};
    const std::string ipv6 = inet_ntop(AF_INET6, &parsed, text.data(), text.size());
    return IN6_IS_ADDR_V4MAPPED(&parsed) ? ipv6.substr(ipv6.rfind(':') + 1) : ipv6;
  }
  std::string name = without_final_dot(address);
  std::ranges::transform(name, name.begin(), [](unsigned char c) { return std::tolower(c); });
  return name == "localhost" ? kLoopback : name;
}

std::string machine_at(const std::string& address) {
  const std::string canonical = canonical_address(address);
  return canonical == "::1" ? kLoopback : canonical;
}

std::string without_final_dot(std::string address) {
  if (address.ends_with('.')) address.pop_back();
  return address;
}

std::string with_port(const std::string& address, std::uint16_t port) {
  return parses_as(AF_INET6, address) ? fmt::format("[{}]:{}", address, port)
                                      : fmt::format("{}:{}", address, port);
}

}  // namespace layercast::inline layout
