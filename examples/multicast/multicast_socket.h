#pragma once

#include <netinet/in.h>

#include <chrono>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace multicast {

// A UDP socket for one IPv4 multicast group. Failures throw.
class MulticastSocket {
 public:
  // `interface` is the address of one of this machine's. What is sent passes no router.
  MulticastSocket(const std::string& group, std::uint16_t port, const std::string& interface);
  MulticastSocket(const MulticastSocket&) = delete;
  MulticastSocket& operator=(const MulticastSocket&) = delete;
  ~MulticastSocket();

  void send(std::span<const std::uint8_t> datagram) const;

  // Any number of receivers on one machine may join.
  void join();
  // Empty if nothing comes in time. Valid until the next call.
  std::span<const std::uint8_t> receive(std::chrono::milliseconds patience);

 private:
  sockaddr_in group_;
  in_addr interface_;
  int socket_;
  std::vector<std::uint8_t> buffer_;
};

}  // namespace multicast
