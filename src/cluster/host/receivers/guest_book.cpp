#include "cluster/host/receivers/guest_book.h"

#include <algorithm>
#include <utility>

namespace layercast::inline host {
namespace {

// They must come in order.
void append(std::vector<Guests>& all, std::uint32_t home, std::uint64_t place, GuestBook::Try one) {
  if (all.empty() || all.back().home != home) all.push_back({.home = home});
  all.back().places.add(Range::only(place));
  all.back().outcomes.push_back(one.outcome);
  if (one.has_crashed) all.back().crashed_places.add(Range::only(place));
}

}  // namespace

GuestBook::GuestBook(PhoneAssignment assignment, std::uint32_t host, const Seating& seating)
    : assignment_(std::move(assignment)),
      seating_(seating),
      lists_(seating.shape().rows),
      own_places_(assignment_.seats(host)) {
  for (std::uint32_t row = 0; row < lists_.size(); ++row) {
    seating_.set_own_places(row, own_places_);
    lists_[row].charge.own_places = own_places_;
  }
}

void GuestBook::begin_with(std::uint32_t segment) {
  const std::uint32_t was_unlisted = listed().end;
  first_ = std::max(first_, segment);
  for (std::uint32_t next = std::max(was_unlisted, first_); next < listed().end; ++next) {
    seating_.set_own_places(next, own_places_);
    update_list(next, /*may_drop=*/true);
  }
}

void GuestBook::seat(std::uint32_t own_places, const GuestSeats& guests, Progress progress) {
  own_places_ = own_places;
  guests_ = guests;
  for (std::uint32_t segment = first_; segment < listed().end; ++segment) {
    if (segment >= progress.first_in_turn) seating_.set_own_places(segment, own_places);
    update_list(segment, /*may_drop=*/segment >= progress.first_unpublished);
  }
  seating_.next_edition();
}

void GuestBook::update_list(std::uint32_t segment, bool may_drop) {
  List& list = lists_[segment % lists_.size()];
  if (may_drop && !list.seats.without(guests_).empty()) list = {};
  std::uint32_t count = list.seats.count();
  GuestSeats gained = guests_.without(list.seats);
  gained.keep_at_most(seating_.shape().most_guests - count);
  for (const SeatStretch& stretch : gained.stretches()) {
    const HandoverOrder order(assignment_.seats(stretch.home));
    for (std::uint64_t place = stretch.places.begin; place < stretch.places.end; ++place) {
      seating_.set_guest_at(segment, count++,
                            assignment_.phone_at(stretch.home, order.seat_at(place)));
    }
    list.in_order.push_back(stretch);
  }
  list.seats.add(gained);
  seating_.set_guests(segment, count);
  if (may_drop) list.charge = {own_places_, count};
  list.charge.own_places = std::min(list.charge.own_places, seating_.own_places(segment));
  if (list.charge.guests != count) list.charge.guests = 0;
}

bool GuestBook::has_guests(std::uint32_t segment) const {
  return !(segment < listed().end ? lists_[segment % lists_.size()].seats : guests_).empty();
}

std::vector<Guests> GuestBook::report(
    std::uint32_t segment,
    const std::function<std::optional<Try>(std::uint32_t position)>& try_at) const {
  struct Placed {
    SeatStretch stretch;
    std::uint32_t first_position;
  };
  std::vector<Placed> stretches;
  std::uint32_t count = 0;
  for (const SeatStretch& stretch : lists_[segment % lists_.size()].in_order) {
    stretches.push_back({stretch, count});
    count += stretch.places.size();
  }
  std::ranges::sort(stretches, {}, [](const Placed& one) {
    return std::pair(one.stretch.home, one.stretch.places.begin);
  });

  std::vector<Guests> all;
  for (const auto& [stretch, first_position] : stretches) {
    for (std::uint32_t i = 0; i < stretch.places.size(); ++i) {
      if (const std::optional<Try> one = try_at(first_position + i)) {
        append(all, stretch.home, stretch.places.begin + i, *one);
      }
    }
  }
  return all;
}

void drop_late_guests(std::vector<Guests>& guests) {
  for (const Guests& some : std::exchange(guests, {})) {
    auto outcome = some.outcomes.begin();
    for (const Range places : some.places.ranges()) {
      for (std::uint64_t place = places.begin; place < places.end; ++place, ++outcome) {
        if (outcome->cause == Cause::kMissed) continue;
        append(guests, some.home, place, {*outcome, some.crashed_places.contains(place)});
      }
    }
  }
}

}  // namespace layercast::inline host
