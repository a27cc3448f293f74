#include "core/scenario/recordings/recording.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/error.h"
#include "core/channel/loss_trace.h"
#include "core/scenario/limits.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

using Packet = Recording::Packet;

// Of the listener's clock against the sender's: five times what two crystals may differ by.
constexpr double kMostDrift = 1e-3;

constexpr std::uint8_t kUnknown = 255;

[[noreturn]] void refuse_leap() {
  throw BadInput(
      "has times that leap against its packets' numbers, as when a clock is set or the sender "
      "pauses or starts again: cut out the part before or after that with editcap, or use "
      "`layercast probe`");
}

// They would be dropped as copies, and with them all that was lost among them.
void refuse_numbers_used_again(const std::vector<Packet>& in_order) {
  constexpr std::size_t kFewCopies = 8;
  std::size_t late_copies = 0;
  for (std::size_t at = 1; at < in_order.size(); ++at) {
    const Packet &one = in_order[at - 1], &next = in_order[at];
    late_copies += one.turn == next.turn && next.at_ms - one.at_ms > kLongestDelayMs;
  }
  if (late_copies > kFewCopies) refuse_leap();
}

// By turn, each with its first arrival.
void put_in_order(Recording& recording) {
  std::vector<Packet>& packets = recording.packets;
  std::ranges::sort(packets, {},
                    [](const Packet& packet) { return std::pair(packet.turn, packet.at_ms); });
  if (!recording.probe) refuse_numbers_used_again(packets);
  const auto repeats = [](const Packet& one, const Packet& next) { return one.turn == next.turn; };
  packets.erase(std::unique(packets.begin(), packets.end(), repeats), packets.end());
  const auto contradicts = [](const Packet& one, const Packet& next) {
    const std::int64_t sent = next.sent_before - one.sent_before;
    return sent < 1 || sent > next.turn - one.turn;
  };
  if (std::ranges::adjacent_find(packets, contradicts) != packets.end())
    throw BadInput("is damaged: its packets' numbers contradict each other");
}

// For each packet, when it would have come with the least delay that those near it had.
std::vector<double> soonest_arrivals(const Recording& recording) {
  const std::vector<Packet>& packets = recording.packets;
  const auto ms_to_next = [&](std::size_t index) {
    return static_cast<double>(packets[index + 1].turn - packets[index].turn) *
           recording.interval_ms;
  };
  std::vector<double> soonest(packets.size());
  std::ranges::transform(packets, soonest.begin(), &Packet::at_ms);
  for (std::size_t index = 1; index < packets.size(); ++index) {
    soonest[index] =
        std::min(soonest[index], soonest[index - 1] + ms_to_next(index - 1) * (1 + kMostDrift));
  }
  double by_later = INFINITY;
  for (std::size_t index = packets.size(); index-- > 0;) {
    by_later = std::min(by_later, packets[index].at_ms);
    // A queue drains again, and a clock that was set stays so.
    if (recording.may_step && std::abs(by_later - soonest[index]) > kLongestDelayMs) refuse_leap();
    soonest[index] = std::min(soonest[index], by_later);
    if (index > 0) by_later -= ms_to_next(index - 1) * (1 - kMostDrift);
  }
  return soonest;
}

// What became of each turn's packet.
class Turns {
 public:
  explicit Turns(const Recording& recording)
      : recording_(recording), packets_(recording.packets), soonest_(soonest_arrivals(recording)) {
    // The last packets may still have been on their way.
    double longest_way_ms = 0;
    for (std::size_t index = 0; index < packets_.size(); ++index) {
      if (delay_ms(index) <= kLongestDelayMs)
        longest_way_ms = std::max(longest_way_ms, delay_ms(index));
    }
    const Packet& first = packets_.front();
    const Packet& last = packets_.back();
    first_ = std::clamp(turn_from(recording.listened.from_ms), first.turn - first.sent_before,
                        first.turn);
    std::int64_t end = turn_from(recording.listened.to_ms - longest_way_ms);
    end = std::max(std::min(end, recording.turns.value_or(end)), last.turn + 1);
    check_trace_length(static_cast<double>(end - first_));
    fates_.assign(end - first_, kLostPacket);

    for (std::size_t index = 0; index < packets_.size(); ++index) {
      const Packet& packet = packets_[index];
      fates_[packet.turn - first_] = fate_after(delay_ms(index));
      if (index == 0) continue;
      const Packet& before = packets_[index - 1];
      leave_out(before.turn + packet.sent_before - before.sent_before, packet.turn);
    }
    std::int64_t left_out_to = first_;
    for (const Recording::Stretch& away : recording.away) {
      const std::int64_t to = turn_from(away.to_ms);
      leave_out(std::max(left_out_to, turn_from(away.from_ms)), to);
      left_out_to = std::max(left_out_to, to);
    }
  }

  const std::vector<std::uint8_t>& fates() const { return fates_; }
  std::size_t lost_by_delay() const {
    return std::ranges::count_if(packets_, [this](const Packet& packet) {
      return fates_[packet.turn - first_] == kLostPacket;
    });
  }
  std::int64_t after_last_heard() const {
    return first_ + std::ssize(fates_) - 1 - packets_.back().turn;
  }

 private:
  double delay_ms(std::size_t index) const { return packets_[index].at_ms - soonest_[index]; }

  // The first whose packet could not have come before that time.
  std::int64_t turn_from(double ms) const {
    const auto near = std::min<std::size_t>(
        std::ranges::lower_bound(soonest_, ms) - soonest_.begin(), packets_.size() - 1);
    const double turns = std::ceil((ms - soonest_[near]) / recording_.interval_ms);
    return packets_[near].turn + static_cast<std::int64_t>(std::clamp(turns, -1e15, 1e15));
  }

  void leave_out(std::int64_t from, std::int64_t to) {
    to = std::min(to, first_ + std::ssize(fates_));
    for (std::int64_t turn = from; turn < to; ++turn) fates_[turn - first_] = kUnknown;
  }

  const Recording& recording_;
  const std::vector<Packet>& packets_;
  std::vector<double> soonest_;
  std::int64_t first_ = 0;
  std::vector<std::uint8_t> fates_;
};

}  // namespace

void Recording::add(double at_ms, const ProbePacket& packet) {
  const ProbeSchedule& schedule = packet.schedule;
  if (probe && (*probe != schedule.id || interval_ms != schedule.interval_ms()))
    throw BadInput(
        "holds two probes, but a trace is of one: cut out the time or the address of one");
  probe = schedule.id;
  interval_ms = schedule.interval_ms();
  const auto end = static_cast<std::int64_t>(schedule.turns);
  if (end > 0) turns = std::min(turns.value_or(end), end);
  packets.push_back({at_ms, static_cast<std::int64_t>(packet.turn),
                     static_cast<std::int64_t>(packet.sent_before)});
}

void check_trace_length(double packets) {
  if (packets > kMaxTracePackets)
    throw BadInput("the traces pass the limit of " + counted(kMaxTracePackets, "packet"));
}

std::vector<std::uint8_t> fates_of(Recording recording, std::vector<std::string>& notes) {
  put_in_order(recording);
  const Turns turns(recording);
  const auto seconds_of = [&](std::int64_t count) {
    return static_cast<double>(count) * recording.interval_ms / 1000;
  };
  if (const std::size_t late = turns.lost_by_delay(); late > 0) {
    notes.push_back(fmt::format("{} came over {} ms late, and count as lost.",
                                counted(late, "packet"), to_text(kLongestDelayMs)));
  }
  if (const double silence = seconds_of(turns.after_last_heard()); silence >= 1) {
    notes.push_back(fmt::format(
        "it ends in an outage of {:.1f} s. If the sender was killed then, record it again.",
        silence));
  }
  std::vector<std::uint8_t> lost = turns.fates();
  const std::size_t unknown = std::erase(lost, kUnknown);
  if (lost.empty()) throw BadInput("covers no time in which its listener was awake");
  if (100 * unknown > lost.size()) {
    notes.push_back(
        fmt::format("{:.1f} s are left out, in which the sender or the listener stood still.",
                    seconds_of(static_cast<std::int64_t>(unknown))));
  }
  return lost;
}

}  // namespace layercast::inline scenario
