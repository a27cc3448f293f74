// Receives live video, and never sends a packet:
//
//     socket --> Playout --> Unpacker --+--> PlayerOutput
//                    segments      clips   +--> HlsWindow
#pragma once

#include <functional>
#include <string>

#include "live/complaint.h"
#include "live/net/byte_port.h"
#include "live/receive/playout.h"

namespace layercast::inline live {

class LiveReceiver {
 public:
  struct Callbacks {
    std::function<void(PlayedSegment)> play;
    std::function<void(const ReceiveReport&)> report;
    Complain complain;
  };

  // `stream` counts from 0, and `socket` listens on `url`.
  LiveReceiver(Loop& loop, const LiveSession& session, std::size_t stream, const Descriptor& socket,
               const UdpUrl& url, Callbacks callbacks);

  // Since the session's latest sign of life, or else since the start.
  Duration silence() const { return BootClock::now() - last_used_; }
  // Hands on all that it holds, and hears no more.
  void finish();

 private:
  void listen();
  void read();
  void hand_on(PlayoutNews news) const;
  void complain_of_silence() const;

  BytePort port_;
  std::string url_;
  Callbacks callbacks_;
  Instant last_used_;
  Duration longest_silence_;
  Playout playout_;
  PacketCounts counts_at_last_used_;
  Subscription beat_;
};

}  // namespace layercast::inline live
