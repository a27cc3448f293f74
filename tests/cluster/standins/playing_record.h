// Which phones were played in each segment of a simulated match. It errs against the design:
//
// - A segment's window is one frame long, so there is no head start to absorb anything.
// - A host that lacks the time for its own phones plays none, and likewise for its guests.
// - It plays the own seats that it had at the opening. A guest counts only if the host held it for
//   as long before the deadline as all its guests take.
// - A turn with a stop in it counts for nothing.
// - Nothing counts of a host that was out at any time from the opening until its report had left.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "cluster/standins/agenda.h"
#include "cluster/standins/seats.h"
#include "cluster/standins/track_record.h"

namespace layercast {

struct Outages {
  // The most segments in a row in which one phone was not played.
  std::uint32_t longest = 0;
  // Over all phones and segments, and in the last segment.
  std::uint64_t outcomes = 0;
  std::uint64_t at_the_end = 0;
};

class PlayingRecord {
 public:
  using TurnHandler = std::function<void(std::uint32_t host, const PlayedTurn& turn)>;

  // Keeps references to both. All hosts are out at first.
  PlayingRecord(Agenda& agenda, const Homes& homes, std::uint32_t hosts, Duration frame,
                Duration first_opening, TurnHandler on_turn);

  // The phones that it can really play in a frame's time.
  void note_speed(std::uint32_t host, double phones);
  void note_phones(std::uint32_t host, std::uint32_t own_places, const GuestSeats& guests);
  // It lacks a process or blocks, or its reports will never arrive.
  void note_out(std::uint32_t host, bool is_out);

  void note_stop(std::uint32_t host) { hosts_[host].was_stopped = true; }

  const Outages& outages() const { return outages_; }

 private:
  struct Host {
    double speed = 0;
    Duration speed_since{};
    double work = 0;  // Since the opening.
    bool was_stopped = false;
    Duration in_since = Duration::max();
    std::uint32_t own_places = 0;
    std::uint32_t own_at_opening = 0;
    // Since when it held which, from before the opening.
    std::vector<std::pair<Duration, GuestSeats>> guests{{Duration(), GuestSeats()}};
  };
  // By host.
  using Played = std::vector<std::vector<SeatStretch>>;

  void open();
  void close();
  std::vector<SeatStretch> played_by(std::uint32_t number) const;
  static PlayedTurn turn_of(const Host& host);
  void count(const Played& played, Duration opening);

  Agenda& agenda_;
  const Homes& homes_;
  const Duration frame_;
  const TurnHandler on_turn_;
  std::vector<Host> hosts_;
  // By home: the places that have been out for the last segment, the last two, and so on.
  std::vector<std::vector<RangeSet>> out_for_;
  Outages outages_;
};

}  // namespace layercast
