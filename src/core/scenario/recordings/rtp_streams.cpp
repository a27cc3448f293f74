#include "core/scenario/recordings/rtp_streams.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/scenario/limits.h"

namespace layercast::inline scenario {

void RtpStreams::add(double at_ms, const CapturedDatagram& datagram) {
  constexpr std::size_t kHeaderBytes = 12;
  const ByteView rtp = datagram.payload;
  if (rtp.size() < kHeaderBytes || rtp[0] >> 6 != 2) return;
  if (rtp[1] >= 192 && rtp[1] <= 223) return;  // RTCP, by RFC 5761.
  Candidate& stream = candidates_[{std::string(as_text(datagram.address)), datagram.port,
                                   big_endian_at(rtp, 8, 4)}];
  stream.has_fragments = stream.has_fragments || datagram.is_fragment;
  auto number = static_cast<std::int64_t>(big_endian_at(rtp, 2, 2));
  if (!stream.packets.empty()) {
    // The nearest. An outage of half a turn or more then shows as a leap of the times.
    const Recording::Packet& last = stream.packets.back();
    number = last.turn + static_cast<std::int16_t>(number - last.turn);
    if (number == last.turn + 1) stream.steps_ms.push_back(at_ms - last.at_ms);
  }
  stream.packets.push_back({at_ms, number, number});
}

Recording RtpStreams::the_steady_one() const {
  constexpr std::size_t kFewestSteps = 20;
  const Candidate* found = nullptr;
  std::string names;
  std::size_t streams = 0;
  for (const auto& [key, stream] : candidates_) {
    if (stream.steps_ms.size() < kFewestSteps) continue;
    found = &stream;
    if (++streams <= 4)
      names += fmt::format(" port {} with SSRC {:#x};", std::get<1>(key), std::get<2>(key));
  }
  if (found == nullptr)
    throw BadInput("holds neither a `layercast probe` nor an RTP stream over UDP");
  if (streams > 1) {
    throw BadInput(fmt::format(
        "holds {} RTP streams:{} keep one, as with tcpdump -r FILE -w ONE.pcap 'udp dst port PORT "
        "and udp[16:4] = SSRC'",
        streams, names));
  }
  if (found->has_fragments) throw BadInput(kFragmentsHideLosses);

  Recording recording{.packets = found->packets, .may_step = true};
  const auto [first, last] = std::ranges::minmax(recording.packets, {}, &Recording::Packet::turn);
  recording.interval_ms = (last.at_ms - first.at_ms) / static_cast<double>(last.turn - first.turn);
  // Nothing tells when its sender began or ended.
  for (Recording::Packet& packet : recording.packets)
    packet.sent_before = packet.turn -= first.turn;
  recording.turns = last.turn - first.turn + 1;

  const auto is_even = [&](double step_ms) {
    return std::abs(step_ms - recording.interval_ms) <= recording.interval_ms / 2;
  };
  const auto even = static_cast<std::size_t>(std::ranges::count_if(found->steps_ms, is_even));
  if (4 * even < 3 * found->steps_ms.size() || recording.interval_ms < kMinIntervalMs ||
      recording.interval_ms > kMaxIntervalMs) {
    throw BadInput(
        "has RTP that comes in bursts, as video does, and so cannot show how long fades last: "
        "record a `layercast probe` instead");
  }
  return recording;
}

}  // namespace layercast::inline scenario
