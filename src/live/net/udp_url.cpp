#include "live/net/udp_url.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "core/base/error.h"
#include "core/scenario/wording.h"

namespace layercast::inline live {
namespace {

constexpr std::string_view kScheme = "udp://";
// They tune FFmpeg's own buffers, so one URL can serve both programs.
constexpr std::array<std::string_view, 5> kOptionsOfNoEffect{"pkt_size", "buffer_size", "fifo_size",
                                                             "overrun_nonfatal", "reuse"};

// Gives what is before the separator, and leaves what is after it.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view before = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(before.size() + 1, text.size()));
  return before;
}

}  // namespace

std::string UdpUrl::text() const {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return fmt::format("{}{}:{}", kScheme, is_ipv6 ? "[" + host + "]" : host, port);
}

bool is_udp_url(std::string_view text) { return text.starts_with(kScheme); }

UdpUrl parse_udp_url(std::string_view text, const std::optional<std::string>& interface) {
  const auto refusal = [text](const std::string& cause) {
    return BadInput(in_quotes(text) + " " + cause);
  };
  if (!is_udp_url(text)) throw refusal("is not an address such as udp://239.1.1.1:5004");
  std::string_view options = text.substr(kScheme.size());
  std::string_view place = take_until(options, '?');
  if (place.starts_with('@')) place.remove_prefix(1);  // VLC writes that for listening.

  const std::size_t colon = place.rfind(':');
  const std::optional<std::uint16_t> port = colon == std::string_view::npos
                                                ? std::nullopt
                                                : to_number<std::uint16_t>(place.substr(colon + 1));
  if (!port || *port == 0)
    throw refusal("needs a port from 1 to 65535, as in udp://239.1.1.1:5004");
  std::string_view host = place.substr(0, colon);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  if (has_brackets != (host.find(':') != std::string_view::npos))
    throw refusal("needs brackets around an IPv6 address and no other, as in udp://[ff15::1]:5004");
  if (std::ranges::any_of(host, [](char letter) {
        return letter <= ' ' || letter > '~' || letter == '@' || letter == '[' || letter == ']';
      }))
    throw refusal("has neither a host's name nor an address");

  UdpUrl url{.host = std::string(host), .port = *port};
  while (!options.empty()) {
    std::string_view value = take_until(options, '&');
    const std::string_view key = take_until(value, '=');
    if (key == "ttl") {
      url.ttl = to_number<std::uint8_t>(value);
      if (!url.ttl) throw refusal("needs a ttl from 0 to 255");
    } else if (key == "localaddr") {
      url.interface = value;
    } else if (std::ranges::count(kOptionsOfNoEffect, key) == 0) {
      throw refusal("has the option " + in_quotes(key) + ", but there are only ttl and localaddr");
    }
  }
  if (interface) url.interface = *interface;
  return url;
}

}  // namespace layercast::inline live
