// One-way UDP, multicast or unicast, over IPv4 or IPv6. Neither end ever blocks.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <system_error>

#include "core/base/bytes.h"
#include "core/base/files.h"
#include "live/net/udp_url.h"

namespace layercast::inline live {

class UdpSender {
 public:
  // Multicast crosses no router unless the URL has a `ttl`. Throws BadInput for a host or an
  // interface that does not exist, and MachineFailure if there is no way to the host.
  explicit UdpSender(const UdpUrl& url);

  // The most that a datagram can carry without being cut into fragments on the first link.
  std::size_t largest_datagram() const { return largest_datagram_; }
  // Into how many that link cuts one of this size.
  std::size_t fragments_of(std::size_t datagram) const;
  std::error_code send(ByteView datagram) const;

 private:
  Descriptor socket_;
  sockaddr_storage to_{};
  std::size_t largest_datagram_ = 0;
};

// Has joined the group, if the URL names one. Several listeners of one machine can share a group.
// It hears only the interface that it names or has joined on. Throws as UdpSender does.
Descriptor listen_to(const UdpUrl& url);
// A socket whose interface is gone stays deaf, even once another has that name. This gives a new
// one in its place, or none if that is not needed or cannot be had yet.
Descriptor listen_anew(int socket, const UdpUrl& url);

}  // namespace layercast::inline live
