#include "cluster/host/guest_desk.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/error.h"

namespace layercast::inline host {

GuestDesk::GuestDesk(Homes homes, std::uint32_t host, std::uint64_t incarnation, Handlers handlers,
                     Means means, bool is_able, Instant now)
    : homes_(std::move(homes)),
      seats_(homes_.seats_of(host)),
      handlers_(std::move(handlers)),
      stand_in_(homes_, host, incarnation, speed_with(means), now),
      is_able_(is_able) {
  stand_in_.set_able(is_able, now);
  publish(now);
}

void GuestDesk::beat(Means means, Instant now) {
  stand_in_.note_speed(speed_with(means), now);
  publish(now);
}

void GuestDesk::set_able(bool is_able, Instant now) {
  if (std::exchange(is_able_, is_able) == is_able) return;
  stand_in_.set_able(is_able, now);
  publish(now);
}

void GuestDesk::note_turn(const PlayedTurn& turn, Instant now) {
  const HostBeat before = stand_in_.beat(now);
  stand_in_.note_turn(turn, now);
  if (stand_in_.beat(now) != before || stand_in_.own_places() != own_places_) publish(now);
}

void GuestDesk::hear(const StandInMessage& message, Instant now) {
  if (const auto* order = std::get_if<GuestOrder>(&message)) {
    if (stand_in_.obey(*order, now)) publish(now);
  } else if (const auto* vouch = std::get_if<Vouch>(&message)) {
    handlers_.send(vouch->received_at(now));
  } else {
    throw BadInput("a collector sent what only a host may");
  }
}

// The StandIn offers only a share of its speed, but keeps guests up to the whole of it.
std::uint32_t GuestDesk::speed_with(Means means) const {
  const double most = means.most_guests == 0
                          ? seats_
                          : std::ceil((1.0 * seats_ + means.most_guests) / StandInRules().fill);
  return static_cast<std::uint32_t>(std::min<double>(means.speed, most));
}

void GuestDesk::publish(Instant now) {
  if (own_places_ != stand_in_.own_places() || guests_ != stand_in_.guests()) {
    own_places_ = stand_in_.own_places();
    guests_ = stand_in_.guests();
    handlers_.seat(own_places_, guests_);
  }
  handlers_.send(stand_in_.beat(now));
}

}  // namespace layercast::inline host
