#include "core/scenario/recordings/rtp_stream.h"

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/channel/loss_trace.h"
#include "core/scenario/limits.h"
#include "core/scenario/tables/figures.h"

namespace layercast::inline scenario {
namespace {

using Packets = std::span<const RtpPacket>;

double ms_between(const RtpPacket& one, const RtpPacket& next) { return next.at_ms - one.at_ms; }
double numbers_between(const RtpPacket& one, const RtpPacket& next) {
  return static_cast<std::int16_t>(next.number - one.number);
}
double ticks_between(const RtpPacket& one, const RtpPacket& next) {
  return static_cast<std::int32_t>(next.timestamp - one.timestamp);
}

// From each packet to the one that follows it by number.
std::vector<double> steps_of(Packets packets, const auto& between) {
  std::vector<double> steps;
  for (std::size_t at = 1; at < packets.size(); ++at) {
    if (numbers_between(packets[at - 1], packets[at]) == 1)
      steps.push_back(between(packets[at - 1], packets[at]));
  }
  return steps;
}

// Their mean, if three quarters are near the median. The others do not count.
std::optional<double> even_step(std::vector<double> steps) {
  if (steps.empty()) return std::nullopt;
  const double usual = median(steps);
  const std::size_t uneven =
      std::erase_if(steps, [&](double step) { return !(std::abs(step - usual) < usual / 2); });
  if (3 * uneven > steps.size()) return std::nullopt;
  return sum_of(steps) / static_cast<double>(steps.size());
}

// An outage hides as many whole turns of the numbers as had time to be sent in it.
double numbers_sent_between(const RtpPacket& one, const RtpPacket& next, double interval_ms) {
  constexpr double kTurn = 1 << 16, kDoubtOfInterval = 1.05;
  const double most = (kDoubtOfInterval * ms_between(one, next) + kLongestDelayMs) / interval_ms;
  const double shown = numbers_between(one, next);
  return shown + kTurn * std::max(std::floor((most - shown) / kTurn), 0.0);
}

double checked_interval(double interval_ms) {
  if (interval_ms >= kMinIntervalMs && interval_ms <= kMaxIntervalMs) return interval_ms;
  throw BadInput(
      "has RTP that comes in bursts, as video does, and so cannot show how long fades last: "
      "record a `layercast probe` instead");
}

// The median over long stretches, which neither jitter nor a leap moves.
double ms_for_each(std::span<const double> units, Packets packets) {
  const std::size_t length = std::max<std::size_t>(packets.size() / 16, 1);
  std::vector<double> paces;
  for (std::size_t at = length; at < packets.size(); ++at) {
    if (const double more = units[at] - units[at - length]; more > 0)
      paces.push_back(ms_between(packets[at - length], packets[at]) / more);
  }
  return paces.empty() ? 0 : median(paces);
}

// Within bursts the steps are even too, but far shorter than the stream's pace.
double steady_interval_ms(Packets packets, std::optional<double> ticks_a_step) {
  std::vector<double> steps{0};
  for (std::size_t at = 1; at < packets.size(); ++at) {
    const RtpPacket &last = packets[at - 1], &packet = packets[at];
    steps.push_back(steps.back() + (ticks_a_step ? ticks_between(last, packet) / *ticks_a_step
                                                 : numbers_between(last, packet)));
  }
  const double step_ms = even_step(steps_of(packets, ms_between)).value_or(0);
  return checked_interval(1.5 * step_ms > ms_for_each(steps, packets) ? step_ms : 0);
}

}  // namespace

std::optional<RtpPacket> parse_rtp(double at_ms, ByteView payload) {
  constexpr std::size_t kHeaderBytes = 12;
  if (payload.size() < kHeaderBytes || payload[0] >> 6 != 2) return std::nullopt;
  if (payload[1] >= 192 && payload[1] <= 223) return std::nullopt;  // RTCP, by RFC 5761.
  return RtpPacket{at_ms, static_cast<std::uint16_t>(big_endian_at(payload, 2, 2)),
                   static_cast<std::uint32_t>(big_endian_at(payload, 4, 4)),
                   static_cast<std::uint32_t>(big_endian_at(payload, 8, 4))};
}

bool runs_on(Packets packets) {
  constexpr std::size_t kFewestSteps = 20;
  return steps_of(packets, ms_between).size() >= kFewestSteps;
}

Recording recording_of(std::vector<RtpPacket> packets) {
  std::ranges::stable_sort(packets, {}, &RtpPacket::at_ms);
  // Timestamps that step evenly are the sender's schedule. Otherwise the numbers are.
  const std::optional<double> step = even_step(steps_of(packets, ticks_between));
  const double rough_ms = steady_interval_ms(packets, step);
  std::vector<double> numbers{0}, due{0};  // Both in intervals.
  for (std::size_t at = 1; at < packets.size(); ++at) {
    const RtpPacket &last = packets[at - 1], &packet = packets[at];
    const double sent = numbers_sent_between(last, packet, rough_ms);
    const double stamped = step ? ticks_between(last, packet) / *step : sent;
    // Timestamps also leap where a recording is spliced, while the packets come as ever.
    const double pause_ms = (stamped - sent) * rough_ms;
    const bool is_splice =
        std::abs(pause_ms) > kLongestDelayMs &&
        (pause_ms < 0 || ms_between(last, packet) - sent * rough_ms < pause_ms / 2);
    // A fade may have lasted all through a pause that has room for losses on both its sides.
    const bool is_in_a_fade = sent > 2 && !is_splice;
    numbers.push_back(numbers.back() + (is_in_a_fade ? std::max(sent, std::round(stamped)) : sent));
    due.push_back(due.back() + (is_splice ? sent : stamped));
  }

  const auto [first, last] = std::ranges::minmax(numbers);
  check_trace_length(last - first);
  // Nothing tells when its sender began or ended.
  Recording recording{.interval_ms = checked_interval(ms_for_each(due, packets)),
                      .turns = std::llround(last - first) + 1};
  for (std::size_t at = 0; at < packets.size(); ++at) {
    const std::int64_t turn = std::llround(numbers[at] - first);
    const double paused_ms = (due[at] - numbers[at]) * recording.interval_ms;
    recording.packets.push_back({packets[at].at_ms - paused_ms, turn, turn});
  }
  return recording;
}

}  // namespace layercast::inline scenario
