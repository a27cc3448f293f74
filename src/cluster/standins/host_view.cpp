#include "cluster/standins/host_view.h"

#include <algorithm>
#include <utility>

namespace layercast::inline standins {

void HostView::hear(HostBeat beat, Instant now, const StandInRules& rules) {
  const bool is_same = heard_at_ && beat.incarnation == beat_.incarnation;
  if (is_same &&
      std::pair(beat.version, beat.host_time) < std::pair(beat_.version, beat_.host_time)) {
    return;
  }
  if (!is_same || !beat_.is_able || now - *heard_at_ > rules.fresh) fresh_since_ = now;
  heard_at_ = now;
  if (beat.lapsed_places > 0 || !beat.lapsed_guests.empty()) lapsed_at_ = now;

  // Otherwise the host has obeyed the order, or never will.
  const bool may_yet_obey = ordered_at_ && is_same && beat.version == beat_.version &&
                            beat.host_time - *ordered_at_ <= rules.order_life;
  if (may_yet_obey) {
    beat.guests = std::move(beat_.guests);
  } else {
    asked_ = {};
    ordered_at_.reset();
  }
  beat_ = std::move(beat);
}

void HostView::lose() {
  beat_.is_able = false;
  ordered_at_.reset();
}

void HostView::look(Instant now, const StandInRules& rules) {
  const Duration quiet = heard_at_ && beat_.is_able ? now - *heard_at_ : Duration::max();
  counts_ = quiet < rules.silence;
  is_fresh_ = quiet < rules.fresh;
  is_established_ = is_fresh_ && heard_at_.value_or(now) - fresh_since_ >= rules.fresh;
  is_reliable_ = !lapsed_at_ || now - *lapsed_at_ >= rules.probation;
}

std::uint64_t HostView::free_room(bool with_reserve) const {
  const std::uint64_t taken = beat_.guests.count() + asked_.count();
  const std::uint64_t room = std::uint64_t{beat_.room} + (with_reserve ? beat_.reserve : 0);
  return std::max(room, taken) - taken;
}

Instant HostView::host_time(Instant now) const {
  return beat_.host_time + (now - heard_at_.value_or(now));
}

void HostView::give(SeatStretch stretch) {
  asked_.add(stretch);
  has_draft_ = true;
}

void HostView::release(SeatStretch stretch) {
  beat_.guests.remove(stretch);
  has_draft_ = true;
}

void HostView::have_play(std::uint32_t own_places) {
  beat_.plays = own_places;
  has_draft_ = true;
}

std::optional<GuestOrder> HostView::issue(Instant now) {
  if (!std::exchange(has_draft_, false)) return std::nullopt;
  GuestOrder order{.run = beat_.run,
                   .incarnation = beat_.incarnation,
                   .version = beat_.version,
                   .host_time = host_time(now),
                   .plays = beat_.plays,
                   .guests = beat_.guests};
  order.guests.add(asked_);
  ordered_at_ = order.host_time;
  return order;
}

}  // namespace layercast::inline standins
