#include "core/channel/packet_span.h"

#include <algorithm>
#include <cmath>

#include "core/base/chance.h"
#include "core/base/portable_math.h"

namespace layercast::inline channel {

std::vector<double> PacketSpan::subframes_ms(std::span<const double> packets_ms) const {
  std::vector<double> times;
  times.reserve(packets_ms.size() * subframes());
  for (const double first : packets_ms) {
    times.push_back(first);
    for (const double later : later_ms) times.push_back(first + later);
  }
  return times;
}

double PacketSpan::loss_of_packet(double of_subframe) const {
  return is_single() ? of_subframe : std::min(any_of(of_subframe, subframes()), 1.0);
}

double PacketSpan::loss_of_subframe(double of_packet) const {
  if (is_single() || of_packet <= 0 || of_packet >= 1) return of_packet;
  return std::max(1 - portable_exp(portable_log(1 - of_packet) / subframes()), 0.0);
}

LossTrace PacketSpan::trace_of_packets(const LossTrace& trace, double interval_ms) const {
  const std::span<const std::uint8_t> fates = trace.lost();
  const double further = std::max<double>(subframes() - 1, std::ceil(length_ms() / interval_ms));
  std::vector<std::uint8_t> lost(fates.size());
  // Backwards, and twice over, since a trace is replayed in a loop.
  double to_next_loss = HUGE_VAL;
  for (std::size_t step = 2 * fates.size(); step-- > 0;) {
    const std::size_t at = step % fates.size();
    to_next_loss = fates[at] != 0 ? 0 : to_next_loss + 1;
    lost[at] = to_next_loss <= further ? 1 : 0;
  }
  return LossTrace(std::move(lost), trace.source());
}

}  // namespace layercast::inline channel
