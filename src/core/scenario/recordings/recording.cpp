#include "core/scenario/recordings/recording.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/error.h"
#include "core/scenario/limits.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

using Packet = Recording::Packet;

// Of the listener's clock against the sender's: five times what two crystals may differ by.
constexpr double kMostDrift = 1e-3;

enum Fate : std::uint8_t { kHeard, kLost, kUnknown };

// By turn, each with its first arrival.
void put_in_order(std::vector<Packet>& packets) {
  std::ranges::sort(packets, {},
                    [](const Packet& packet) { return std::pair(packet.turn, packet.at_ms); });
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
std::vector<double> soonest_arrivals(const std::vector<Packet>& packets, double interval_ms) {
  const auto ms_to_next = [&](std::size_t index) {
    return static_cast<double>(packets[index + 1].turn - packets[index].turn) * interval_ms;
  };
  std::vector<double> soonest(packets.size());
  std::ranges::transform(packets, soonest.begin(), &Packet::at_ms);
  for (std::size_t index = 1; index < packets.size(); ++index) {
    soonest[index] =
        std::min(soonest[index], soonest[index - 1] + ms_to_next(index - 1) * (1 + kMostDrift));
  }
  for (std::size_t index = packets.size() - 1; index-- > 0;)
    soonest[index] =
        std::min(soonest[index], soonest[index + 1] - ms_to_next(index) * (1 - kMostDrift));
  return soonest;
}

// What became of each turn's packet.
class Turns {
 public:
  explicit Turns(const Recording& recording)
      : recording_(recording),
        packets_(recording.packets),
        soonest_(soonest_arrivals(packets_, recording.interval_ms)) {
    // The last packets may still have been on their way.
    double longest_way_ms = 0;
    for (std::size_t index = 0; index < packets_.size(); ++index) {
      if (!is_late(index)) longest_way_ms = std::max(longest_way_ms, delay_ms(index));
    }
    const Packet& first = packets_.front();
    const Packet& last = packets_.back();
    first_ = std::clamp(turn_from(recording.listened.from_ms), first.turn - first.sent_before,
                        first.turn);
    std::int64_t end = turn_from(recording.listened.to_ms - longest_way_ms);
    end = std::max(std::min(end, recording.turns.value_or(end)), last.turn + 1);
    if (end - first_ > kMaxTracePackets)
      throw BadInput("passes the limit of " + counted(kMaxTracePackets, "packet"));
    fates_.assign(end - first_, kLost);

    for (std::size_t index = 0; index < packets_.size(); ++index) {
      const Packet& packet = packets_[index];
      if (!is_late(index)) fates_[packet.turn - first_] = kHeard;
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

  bool is_late(std::size_t index) const { return delay_ms(index) > kLatestArrivalMs; }
  const std::vector<std::uint8_t>& fates() const { return fates_; }
  std::size_t lost_by_delay() const {
    return std::ranges::count_if(
        packets_, [this](const Packet& packet) { return fates_[packet.turn - first_] == kLost; });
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

std::vector<std::uint8_t> losses_of(Recording recording, std::vector<std::string>& notes) {
  put_in_order(recording.packets);
  const Turns turns(recording);
  const std::size_t heard = recording.packets.size();
  // A queue drains again, and a clock that was set stays so.
  if (recording.may_step && (turns.is_late(0) || turns.is_late(heard - 1))) {
    throw BadInput(
        "has times that leap against its packets' numbers, as when a clock is set or the sender "
        "pauses: cut out the part before or after that with editcap, or use `layercast probe`");
  }
  const auto seconds_of = [&](std::int64_t count) {
    return static_cast<double>(count) * recording.interval_ms / 1000;
  };
  if (const std::size_t late = turns.lost_by_delay(); late > 0) {
    notes.push_back(fmt::format("{} came over {} ms late, and count as lost.",
                                counted(late, "packet"), to_text(kLatestArrivalMs)));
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
