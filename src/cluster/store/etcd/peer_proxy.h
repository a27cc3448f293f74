// etcd has no flag for its sockets' timers, and a container may forbid setting them from outside.
// The traffic between etcd's peers then goes over sockets that the members open themselves:
//
//   etcd --loopback--> its member's proxy --network--> the other's proxy --loopback--> its etcd
//
// TLS still runs from one etcd to the other, so the proxies need no keys and grant nothing.
#pragma once

#include <cstdint>
#include <memory>

#include "cluster/node/role.h"

namespace layercast::inline store {

class PeerProxy {
 public:
  // It takes the member's peer port. Throws std::system_error if it cannot.
  explicit PeerProxy(const NodeContext& context);
  ~PeerProxy();

  static constexpr const char* kAddress = "127.0.0.1";  // Of both these ports.
  // Where etcd is to listen for its peers.
  std::uint16_t port_of_etcd() const;
  // For etcd's HTTPS_PROXY. It connects to the members' peer ports alone.
  std::uint16_t port_for_etcd() const;

 private:
  class Splice;
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace layercast::inline store
