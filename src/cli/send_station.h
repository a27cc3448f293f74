// What `send` needs whatever it sends: a socket, a key and a session.
#pragma once

#include <optional>
#include <string>

#include "cli/live_console.h"
#include "core/coding/plan.h"
#include "core/scenario/scenario.h"
#include "live/net/udp_socket.h"
#include "live/send/state_file.h"

namespace layercast::inline cli {

struct StationOptions {
  std::string to;
  Path session;
  std::optional<Path> state;
  std::optional<std::string> interface;
  std::optional<Path> stats;
};

class SendStation {
 public:
  // It throws whatever can be known to be wrong before there is a plan.
  explicit SendStation(const StationOptions& options);

  // Throws BadInput if a packet would go in fragments. Losing any loses the packet, and the plan
  // knows nothing of that.
  void check_mtu(const Scenario& planned) const;
  // Stores the state and then the session. `run` is a cluster's, or 0.
  SenderState open_session(const Scenario& planned, RunId run = 0) const;

  const UdpSender& socket() const { return socket_; }
  const StateFile& state_file() const { return state_file_; }
  LiveConsole& console() { return console_; }

 private:
  UdpUrl url_;
  UdpSender socket_;
  Path session_;
  StateFile state_file_;
  LiveConsole console_;
};

}  // namespace layercast::inline cli
