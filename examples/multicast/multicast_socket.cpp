#include "multicast_socket.h"

#include <arpa/inet.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <stdexcept>
#include <system_error>

namespace multicast {
namespace {

constexpr std::size_t kLargestDatagram = 1 << 16;
constexpr int kReceiveBufferBytes = 4 << 20;

auto checked(auto result, const char* attempt) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), attempt);
  return result;
}

void set_option(int socket, int level, int name, const auto& value, const char* attempt) {
  checked(setsockopt(socket, level, name, &value, sizeof value), attempt);
}

in_addr parse_address(const std::string& text) {
  in_addr address{};
  if (inet_pton(AF_INET, text.c_str(), &address) != 1) {
    throw std::invalid_argument(text + " is not an IPv4 address");
  }
  return address;
}

sockaddr_in parse_group(const std::string& text, std::uint16_t port) {
  const in_addr address = parse_address(text);
  if (!IN_MULTICAST(ntohl(address.s_addr))) {
    throw std::invalid_argument(text + " is not a multicast group");
  }
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = address};
}

}  // namespace

MulticastSocket::MulticastSocket(const std::string& group, std::uint16_t port,
                                 const std::string& interface)
    : group_(parse_group(group, port)),
      interface_(parse_address(interface)),
      socket_(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket")) {
  set_option(socket_, IPPROTO_IP, IP_MULTICAST_IF, interface_, "cannot use that interface");
}

MulticastSocket::~MulticastSocket() { close(socket_); }

void MulticastSocket::send(std::span<const std::uint8_t> datagram) const {
  checked(sendto(socket_, datagram.data(), datagram.size(), 0,
                 reinterpret_cast<const sockaddr*>(&group_), sizeof group_),
          "cannot send");
}

void MulticastSocket::join() {
  buffer_.resize(kLargestDatagram);
  set_option(socket_, SOL_SOCKET, SO_REUSEADDR, 1, "cannot share the port");
  set_option(socket_, SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes, "cannot size the buffer");
  checked(bind(socket_, reinterpret_cast<const sockaddr*>(&group_), sizeof group_),
          "cannot listen on the port");
  set_option(socket_, IPPROTO_IP, IP_ADD_MEMBERSHIP, ip_mreq{group_.sin_addr, interface_},
             "cannot join the group");
}

std::span<const std::uint8_t> MulticastSocket::receive(std::chrono::milliseconds patience) {
  pollfd waiting{.fd = socket_, .events = POLLIN};
  checked(poll(&waiting, 1, static_cast<int>(patience.count())), "cannot wait for a packet");
  const ssize_t size = recv(socket_, buffer_.data(), buffer_.size(), MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return {};
  return std::span(buffer_).first(checked(size, "cannot receive"));
}

}  // namespace multicast
