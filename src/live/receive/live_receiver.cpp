#include "live/receive/live_receiver.h"

#include <fmt/core.h>

#include <utility>

namespace layercast::inline live {

using namespace std::chrono_literals;

LiveReceiver::LiveReceiver(Loop& loop, const LiveSession& session, std::size_t stream,
                           const Descriptor& socket, const UdpUrl& url, Callbacks callbacks)
    : port_(loop, socket, url.text()),
      url_(url.text()),
      callbacks_(std::move(callbacks)),
      last_used_(BootClock::now()),
      longest_silence_(from_seconds(2e-3 * session.frame.segment_ms) + 3s),
      playout_(session, stream, last_used_),
      beat_(loop.every(5ms, [this] {
        read();
        complain_of_silence();
      })) {
  port_.date_arrivals();
  port_.keep_listening(loop, url);
  listen();
}

void LiveReceiver::finish() {
  beat_.reset();
  hand_on(playout_.advance(BootClock::now(), Instant::max()));
}

void LiveReceiver::listen() {
  port_.when_readable([this] {
    if (!beat_) return;
    read();
    listen();
  });
}

// All that has come counts before a deadline does, but a flood must not keep the loop for itself.
void LiveReceiver::read() {
  constexpr int kMostAtOnce = 256;
  Instant heard_until;
  for (int count = 0; count < kMostAtOnce; ++count) {
    heard_until = BootClock::now();
    const std::optional<Datagram> datagram = port_.read_datagram();
    if (!datagram) break;
    heard_until = datagram->arrived;
    const std::uint64_t before = playout_.signs_of_life();
    playout_.hear(datagram->bytes, datagram->arrived, BootClock::now);
    if (playout_.signs_of_life() == before) continue;
    counts_at_last_used_ = playout_.counts();
    last_used_ = BootClock::now();
  }
  hand_on(playout_.advance(BootClock::now(), heard_until));
}

void LiveReceiver::hand_on(PlayoutNews news) const {
  for (PlayedSegment& played : news.played) callbacks_.play(std::move(played));
  for (const ReceiveReport& report : news.reports) callbacks_.report(report);
}

void LiveReceiver::complain_of_silence() const {
  if (silence() < longest_silence_) return;
  // No header names its session, so another's packets may count as any of these.
  const auto others = [](const PacketCounts& its) { return its.rejected + its.late + its.used; };
  const char* cause =
      others(playout_.counts()) > others(counts_at_last_used_)
          ? "Other packets do, so the sender may have begun a new session: get its file again"
      : playout_.signs_of_life() > 0
          ? "The sender has ended, or the signal is lost. Only --timeout or Ctrl-C ends the wait"
          : "If the sender is on air, name the interface with --interface, and check its ttl. A "
            "network without multicast needs a unicast address in its --to";
  callbacks_.complain(
      {"silence", fmt::format("no packet of this session has come to {} for {} s. {}", url_,
                              silence() / 1s, cause)});
}

}  // namespace layercast::inline live
