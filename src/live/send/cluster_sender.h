// Puts the rehearsal that is on air onto a real network:
//
//     tower-1 --+
//     tower-2 --+--> FeedTap --> PacketQueue --> PacedSocket
//                    bundles     air times       signatures
#pragma once

#include <map>

#include "live/send/feed_tap.h"
#include "live/send/paced_socket.h"

namespace layercast::inline live {

// It waits for a run to be on air, and stops the loop once that has ended, or has lost the air.
class ClusterSender {
 public:
  struct Callbacks {
    // Once, before the first packet. It gives what signs the run's packets.
    std::function<PacedSocket::Sign(const RunSettings& settings)> begin;
    // As each block ends, with how many of its packets came in time to be sent.
    std::function<void(std::uint32_t segment, std::uint32_t packets)> report;
    Complain complain;
  };

  ClusterSender(Loop& loop, const ClusterDirectory& cluster, const UdpSender& socket,
                Callbacks callbacks);

  // It was stopped or replaced.
  bool has_lost_the_air() const { return run_ != 0 && run_ != tap_.run().id(); }

 private:
  void take(const Bundle& bundle);
  void step();

  Loop& loop_;
  const UdpSender& socket_;
  Callbacks callbacks_;
  RunId run_ = 0;
  PacketQueue queue_;
  std::optional<PacedSocket> air_;
  std::uint32_t next_to_report_ = 0;
  std::map<std::uint32_t, std::uint32_t> packets_;  // Of the segments from that one on.
  Instant all_well_at_;
  FeedTap tap_;
  Subscription beat_;
};

}  // namespace layercast::inline live
