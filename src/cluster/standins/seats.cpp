#include "cluster/standins/seats.h"

#include <algorithm>

#include "core/base/error.h"

namespace layercast::inline standins {
namespace {

// A key is a home and then a place. The last place is unused, so no range spans two homes.
constexpr int kPlaceBits = 32;

}  // namespace

Range GuestSeats::keys_of(SeatStretch stretch) {
  ensure(stretch.places.end >> kPlaceBits == 0);
  const std::uint64_t first = std::uint64_t{stretch.home} << kPlaceBits;
  return {first + stretch.places.begin, first + stretch.places.end};
}

void GuestSeats::keep_at_most(std::uint64_t phones) {
  for (const Range keys : keys_.ranges()) {
    if (keys.size() > phones) {
      keys_.remove({keys.begin + phones, keys_.ranges().back().end});
      return;
    }
    phones -= keys.size();
  }
}

GuestSeats GuestSeats::without(const GuestSeats& others) const {
  GuestSeats rest;
  rest.keys_ = keys_.without(others.keys_);
  return rest;
}

std::vector<SeatStretch> GuestSeats::stretches() const {
  std::vector<SeatStretch> all;
  all.reserve(keys_.ranges().size());
  for (const Range keys : keys_.ranges()) {
    const std::uint64_t home = keys.begin >> kPlaceBits;
    const std::uint64_t first = home << kPlaceBits;
    all.push_back({static_cast<std::uint32_t>(home), {keys.begin - first, keys.end - first}});
  }
  return all;
}

bool Homes::may_stand_in(std::uint32_t host, std::uint32_t home) const {
  const bool both_known = std::max(host, home) < machines.size();
  return host != home && !(both_known && machines[host] == machines[home]);
}

bool Homes::allow(std::uint32_t host, const GuestSeats& guests) const {
  return std::ranges::all_of(guests.stretches(), [&](const SeatStretch& stretch) {
    return stretch.places.end <= seats_of(stretch.home) && may_stand_in(host, stretch.home);
  });
}

Homes homes_of(const RunSettings& settings) {
  Homes homes{.run = settings.id, .machines = settings.machines};
  const PhoneAssignment assignment = settings.assignment();
  for (std::uint32_t host = 0; host < settings.hosts; ++host) {
    homes.seats.push_back(assignment.seats(host));
  }
  return homes;
}

}  // namespace layercast::inline standins
