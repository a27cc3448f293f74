#include "live/net/udp_socket.h"

#include <fmt/core.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <memory>

#include "core/scenario/wire.h"
#include "core/scenario/wording.h"

namespace layercast::inline live {
namespace {

// The kernel gives no more than its own limit.
constexpr int kBufferBytes = 8 << 20;

struct SocketAddress {
  sockaddr_storage storage{};

  bool is_ipv6() const { return storage.ss_family == AF_INET6; }
  int level() const { return is_ipv6() ? IPPROTO_IPV6 : IPPROTO_IP; }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  template <typename Form>
  Form as() const {
    Form form{};
    std::memcpy(&form, &storage, sizeof form);
    return form;
  }
  unsigned zone() const { return is_ipv6() ? as<sockaddr_in6>().sin6_scope_id : 0; }
  bool is_group() const {
    const auto ipv6 = as<sockaddr_in6>();
    return is_ipv6() ? ipv6.sin6_addr.s6_addr[0] == 0xff
                     : IN_MULTICAST(ntohl(as<sockaddr_in>().sin_addr.s_addr));
  }
};

// 0 for none.
unsigned index_of_interface(const std::string& wanted) {
  if (wanted.empty()) return 0;
  if (const unsigned index = if_nametoindex(wanted.c_str())) return index;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) throw_errno("cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr) continue;
    const socklen_t size =
        entry->ifa_addr->sa_family == AF_INET6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in);
    std::array<char, NI_MAXHOST> text{};
    if (getnameinfo(entry->ifa_addr, size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST) !=
        0)
      continue;
    const std::string_view address = text.data();
    if (address == wanted || address.substr(0, address.find('%')) == wanted)
      return if_nametoindex(entry->ifa_name);
  }
  throw BadInput("this machine has no interface " + in_quotes(wanted) +
                 ": give a name or an address that `ip address` shows");
}

SocketAddress address_of(const UdpUrl& url, unsigned interface) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  const std::string host = url.host.empty() ? "0.0.0.0" : url.host;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(url.port).c_str(), &hints, &found))
    throw BadInput(fmt::format("cannot find the host of {}: {}", url.text(), gai_strerror(error)));
  SocketAddress address;
  std::memcpy(&address.storage, found->ai_addr, found->ai_addrlen);
  freeaddrinfo(found);
  if (auto ipv6 = address.as<sockaddr_in6>(); address.is_ipv6() && interface != 0) {
    ipv6.sin6_scope_id = interface;
    std::memcpy(&address.storage, &ipv6, sizeof ipv6);
  }
  return address;
}

Descriptor socket_for(const SocketAddress& address) {
  Descriptor made(socket(address.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!made) throw_errno("cannot open a UDP socket");
  return made;
}

void set_option(const Descriptor& socket, int level, int name, const auto& value) {
  if (setsockopt(socket.get(), level, name, &value, sizeof value) != 0)
    throw_errno("cannot set up a UDP socket");
}

Descriptor sending_socket(const SocketAddress& to, unsigned interface, std::optional<int> ttl) {
  Descriptor socket = socket_for(to);
  set_option(socket, SOL_SOCKET, SO_SNDBUF, kBufferBytes);
  const int index = static_cast<int>(interface);
  if (!to.is_group()) {
    if (ttl)
      set_option(socket, to.level(), to.is_ipv6() ? IPV6_UNICAST_HOPS : IP_TTL, std::max(*ttl, 1));
    if (index != 0) set_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, index);
  } else if (to.is_ipv6()) {
    set_option(socket, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, ttl.value_or(1));
    set_option(socket, IPPROTO_IPV6, IPV6_MULTICAST_IF, index);
  } else {
    set_option(socket, IPPROTO_IP, IP_MULTICAST_TTL, ttl.value_or(1));
    set_option(socket, IPPROTO_IP, IP_MULTICAST_IF, ip_mreqn{.imr_ifindex = index});
  }
  return socket;
}

// The routes choose it unless one is named, and only the socket's filters tell their choice.
unsigned interface_joined(const Descriptor& socket, const SocketAddress& group) {
  const std::unique_ptr<struct if_nameindex, void (*)(struct if_nameindex*)> all(if_nameindex(),
                                                                                 if_freenameindex);
  for (const auto* entry = all.get(); entry != nullptr && entry->if_index != 0; ++entry) {
    group_filter filter{.gf_interface = entry->if_index, .gf_group = group.storage};
    socklen_t size = sizeof filter;
    if (getsockopt(socket.get(), group.level(), MCAST_MSFILTER, &filter, &size) == 0)
      return entry->if_index;
  }
  throw_errno("cannot learn on which interface a group was joined");
}

// After a call that has set errno.
MachineFailure failure(const char* attempt, const UdpUrl& url, const char* cure) {
  const std::string cause = std::generic_category().message(errno);
  return MachineFailure(fmt::format("cannot {} {}: {}. {}", attempt, url.text(), cause, cure));
}

constexpr const char* kCureForMulticast =
    "Name an interface that has multicast with --interface, such as lo for this machine alone, or "
    "use a unicast address";

}  // namespace

UdpSender::UdpSender(const UdpUrl& url) {
  if (url.host.empty()) throw BadInput(url.text() + " needs a group or a host to send to");
  const unsigned interface = index_of_interface(url.interface);
  const SocketAddress to = address_of(url, interface);
  to_ = to.storage;
  socket_ = sending_socket(to, interface, url.ttl);

  // Only a connected socket tells its route, but it would drop a packet for each "port
  // unreachable".
  const Descriptor trial = sending_socket(to, interface, url.ttl);
  if (connect(trial.get(), to.get(), sizeof to.storage) != 0)
    throw failure("send to", url,
                  to.is_group() ? kCureForMulticast : "Check the address and the routes");
  int mtu = 0;
  socklen_t size = sizeof mtu;
  if (getsockopt(trial.get(), to.level(), to.is_ipv6() ? IPV6_MTU : IP_MTU, &mtu, &size) != 0)
    throw_errno("cannot learn the MTU for " + url.text());
  largest_datagram_ = mtu - (to.is_ipv6() ? 48 : 28);
}

// Each has a multiple of 8 bytes, and in IPv6 a header of 8 more.
std::size_t UdpSender::fragments_of(std::size_t datagram) const {
  if (datagram <= largest_datagram_) return 1;
  const std::size_t room = largest_datagram_ + kUdpBytes - (to_.ss_family == AF_INET6 ? 8 : 0);
  return divide_up(kUdpBytes + datagram, room / 8 * 8);
}

std::error_code UdpSender::send(ByteView datagram) const {
  const ssize_t sent = sendto(socket_.get(), datagram.data(), datagram.size(), 0,
                              reinterpret_cast<const sockaddr*>(&to_), sizeof to_);
  return {sent < 0 ? errno : 0, std::generic_category()};
}

Descriptor listen_to(const UdpUrl& url) {
  const unsigned named = index_of_interface(url.interface);
  const SocketAddress address = address_of(url, named);
  unsigned interface = named != 0 ? named : address.zone();
  Descriptor socket = socket_for(address);
  set_option(socket, SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  if (address.is_group()) {
    // A second listener of a unicast port would silently take the first one's packets.
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    const group_req group{.gr_interface = interface, .gr_group = address.storage};
    if (setsockopt(socket.get(), address.level(), MCAST_JOIN_GROUP, &group, sizeof group) != 0)
      throw failure("join", url, kCureForMulticast);
    if (interface == 0) interface = interface_joined(socket, address);
  }
  // Linux would also deliver what comes on any interface where another socket has joined.
  if (interface != 0) set_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, interface);
  if (bind(socket.get(), address.get(), sizeof address.storage) != 0) {
    throw failure("listen on", url,
                  address.is_group() && errno != EADDRINUSE
                      ? kCureForMulticast
                      : "It must be a group, or a free port of this machine");
  }
  return socket;
}

Descriptor listen_anew(int socket, const UdpUrl& url) {
  std::array<char, IF_NAMESIZE> name{};
  socklen_t size = name.size();
  if (getsockopt(socket, SOL_SOCKET, SO_BINDTODEVICE, name.data(), &size) == 0) return Descriptor();
  try {
    return listen_to(url);
  } catch (const Error&) {
    return Descriptor();
  }
}

}  // namespace layercast::inline live
