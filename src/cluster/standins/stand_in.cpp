#include "cluster/standins/stand_in.h"

#include <algorithm>
#include <utility>

#include "core/base/error.h"

namespace layercast::inline standins {

StandIn::StandIn(const Homes& homes, std::uint32_t host, std::uint64_t incarnation,
                 std::uint32_t speed, Instant now, const StandInRules& rules)
    : homes_(homes),
      rules_(rules),
      host_(host),
      seats_(homes.seats_of(host)),
      incarnation_(incarnation),
      timings_{speed, speed, speed},
      timed_at_(now),
      steady_since_(now) {
  speeds_.fill(speed);
  fit(now);
}

void StandIn::note_speed(std::uint32_t phones, Instant now) {
  timings_ = {phones, timings_[0], timings_[1]};
  std::shift_right(speeds_.begin(), speeds_.end(), 1);
  speeds_[0] = speed();
  const bool stood_still = now - std::exchange(timed_at_, now) > rules_.fresh;
  if (stood_still) steady_since_ = now;
  fit(now);
}

void StandIn::note_turn(const PlayedTurn& turn, Instant now) {
  record_.note(turn, now);
  if (turn.failed_its_own()) steady_since_ = now;
  fit(now);
}

void StandIn::set_able(bool is_able, Instant now) {
  if (std::exchange(is_able_, is_able) == is_able) return;
  steady_since_ = now;
  ++version_;
}

bool StandIn::obey(const GuestOrder& order, Instant now) {
  if (order.run != homes_.run || order.incarnation != incarnation_ || order.version != version_ ||
      now - order.host_time > rules_.order_life) {
    return false;
  }
  if (!homes_.allow(host_, order.guests)) throw BadInput("an order does not fit the run's deal");
  // Of two copies, the one that has been played for longer is then kept.
  if (order.guests.count() > guests_.count()) steady_since_ = now;
  guests_ = order.guests;
  plays_ = std::min(order.plays, seats_);
  ++version_;
  fit(now);
  return true;
}

HostBeat StandIn::beat(Instant now) const {
  const auto room_at = [this](std::uint32_t phones) {
    return std::max(usable(phones), seats_) - seats_;
  };
  const std::uint32_t room = std::min(room_at(std::ranges::min(speeds_)), record_.guests());
  const bool is_on_trial = carries() > record_.proven_places();
  GuestSeats claimed = guests_;
  claimed.keep_at_most(record_.guests());
  return {.run = homes_.run,
          .incarnation = incarnation_,
          .version = version_,
          .host_time = now,
          .is_able = is_able_,
          .is_steady = now - steady_since_ >= rules_.probation && now - timed_at_ <= rules_.fresh &&
                       !is_on_trial,
          .carries = carries(),
          .plays = plays_,
          .room = room,
          .guests = guests_,
          .reserve = room_at(speed()) - room,
          .lapsed_places = affords_ - carries(),
          .lapsed_guests = guests_.without(claimed)};
}

// The median.
std::uint32_t StandIn::speed() const {
  const auto [low, high] = std::minmax(timings_[0], timings_[1]);
  return std::clamp(timings_[2], low, high);
}

std::uint32_t StandIn::usable(std::uint32_t phones) const {
  return static_cast<std::uint32_t>(rules_.fill * phones);
}

// Between what it offers and its speed nothing moves, so the timings' noise moves no phone.
void StandIn::fit(Instant now) {
  const std::uint32_t affordable = std::min(usable(speed()), seats_);
  const std::uint32_t affords = affords_ > speed() ? affordable : std::max(affords_, affordable);
  if (std::exchange(affords_, affords) != affords) steady_since_ = now;
  plays_ = std::max(plays_, carries());

  if (guests_.empty() || (affords_ == seats_ && seats_ + guests_.count() <= speed())) return;
  guests_.keep_at_most(usable(speed()) - affordable);
  ++version_;
}

}  // namespace layercast::inline standins
