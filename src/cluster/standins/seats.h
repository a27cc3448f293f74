// The phones that move between hosts. The first deal never changes, and gives each phone its
// *home*. A *stand-in* plays other homes' phones as its *guests*.
#pragma once

#include <cstdint>
#include <vector>

#include "core/base/ranges.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline standins {

// A home's seats lie group by group, and groups differ in cost. So they are handed out by their
// *places* in an order that mixes the groups. Only receivers and results need to know that order.
struct SeatStretch {
  std::uint32_t home = 0;
  Range places;  // They end below 2^32.

  bool operator==(const SeatStretch&) const = default;
};

// A set of places, of any homes.
class GuestSeats {
 public:
  void add(SeatStretch stretch) { keys_.add(keys_of(stretch)); }
  void add(const GuestSeats& other) { keys_.add(other.keys_); }
  void remove(SeatStretch stretch) { keys_.remove(keys_of(stretch)); }
  // Drops the last.
  void keep_at_most(std::uint64_t phones);

  bool empty() const { return keys_.empty(); }
  std::uint64_t count() const { return keys_.count(); }
  GuestSeats without(const GuestSeats& others) const;
  // By home and place. They neither touch nor overlap.
  std::vector<SeatStretch> stretches() const;

  bool operator==(const GuestSeats&) const = default;

 private:
  static Range keys_of(SeatStretch stretch);

  RangeSet keys_;
};

// What stand-ins need of a run's first deal. A host that joined later is not in it: that has no
// seats, and a machine to itself.
struct Homes {
  std::uint64_t run = 0;
  // By host.
  std::vector<std::uint32_t> seats;
  // Hosts with the same number here do not stand in for each other. Empty if all may.
  std::vector<std::uint32_t> machines;

  std::uint32_t seats_of(std::uint32_t host) const { return host < seats.size() ? seats[host] : 0; }
  bool may_stand_in(std::uint32_t host, std::uint32_t home) const;
  // Whether these places exist, and the host may play them.
  bool allow(std::uint32_t host, const GuestSeats& guests) const;
};

Homes homes_of(const RunSettings& settings);

}  // namespace layercast::inline standins
