#include "cluster/layout/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <cctype>

namespace layercast::inline layout {
namespace {

constexpr std::size_t kLongestHostName = 253;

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
  return address == "localhost" || address == "::1" ||
         (address.starts_with("127.") && parses_as(AF_INET, address));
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
