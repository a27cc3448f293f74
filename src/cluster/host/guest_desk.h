// Joins a host's StandIn to its run and to the collectors: it beats, obeys orders, passes vouches
// on, and tells the run whom to play. It touches no socket or clock.
#pragma once

#include <cstdint>
#include <functional>

#include "cluster/standins/stand_in.h"

namespace layercast::inline host {

class GuestDesk {
 public:
  struct Handlers {
    std::function<void(const StandInMessage&)> send;
    // On each change, before any beat claims it.
    std::function<void(std::uint32_t own_places, const GuestSeats& guests)> seat;
  };

  struct Means {
    // As for StandIn::note_speed().
    std::uint32_t speed = 0;
    // The most that its guest receivers can take just now, however fast the machine is.
    std::uint32_t most_guests = 0;
  };

  // It sends its first beat.
  GuestDesk(Homes homes, std::uint32_t host, std::uint64_t incarnation, Handlers handlers,
            Means means, bool is_able, Instant now);
  GuestDesk(const GuestDesk&) = delete;
  GuestDesk& operator=(const GuestDesk&) = delete;

  // Once every StandInRules::beat.
  void beat(Means means, Instant now);
  // Each as the StandIn's, as often as is convenient. A change is told at once.
  void set_able(bool is_able, Instant now);
  void note_turn(const PlayedTurn& turn, Instant now);
  // From a collector. Throws BadInput for what none may send.
  void hear(const StandInMessage& message, Instant now);

 private:
  std::uint32_t speed_with(Means means) const;
  void publish(Instant now);

  const Homes homes_;
  const std::uint32_t seats_;
  const Handlers handlers_;
  StandIn stand_in_;
  bool is_able_;
  // What the run was last told.
  std::uint32_t own_places_ = seats_;
  GuestSeats guests_;
};

}  // namespace layercast::inline host
