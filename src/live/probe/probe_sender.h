// Sends a steady stream whose packets say when each was due.
#pragma once

#include "cluster/net/loop.h"
#include "core/scenario/recordings/probe_packet.h"
#include "live/complaint.h"
#include "live/net/udp_socket.h"

namespace layercast::inline live {

// It never makes up for a turn that it missed, since a burst would hide a fade.
class ProbeSender {
 public:
  // It stops the loop after the schedule's last turn.
  ProbeSender(Loop& loop, const UdpSender& socket, ProbeSchedule schedule, std::size_t bytes,
              Complain complain);

  // Goes on for a second, and tells its end meanwhile, so that no seat takes that for an outage.
  void end_soon();
  std::uint64_t sent() const { return packet_.sent_before; }

 private:
  void take_turn();

  Loop& loop_;
  const UdpSender& socket_;
  ProbePacket packet_;  // The next.
  std::size_t bytes_;
  Complain complain_;
  Duration interval_;
  Instant start_;
  Subscription timer_;
};

}  // namespace layercast::inline live
