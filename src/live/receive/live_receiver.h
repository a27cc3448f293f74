// Receives live video, and never sends a packet:
//
//     socket --> Playout --> each segment's clip, for a PlayerOutput or any other use
#pragma once

#include <functional>
#include <string>

#include "live/complaint.h"
#include "live/media/clip.h"
#include "live/net/byte_port.h"
#include "live/receive/playout.h"

namespace layercast::inline live {

class LiveReceiver {
 public:
  struct Callbacks {
    std::function<void(std::uint32_t segment, const Clip& clip)> play;
    std::function<void(const ReceiveReport&)> report;
    Complain complain;
  };

  // `socket` listens on `url`.
  LiveReceiver(Loop& loop, const LiveSession& session, const Descriptor& socket, std::string url,
               Callbacks callbacks);

  // Since the latest signed packet that was of use, or else since the start.
  Duration silence() const { return BootClock::now() - last_used_; }
  // Hands on all that it holds, and hears no more.
  void finish();

 private:
  void listen();
  void read();
  void hand_on(const PlayoutNews& news) const;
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
