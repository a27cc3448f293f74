#include "cluster/standins/playing_record.h"

#include <algorithm>

#include "cluster/receiver/timetable.h"

namespace layercast {
namespace {

// To seal, sync and send it.
constexpr Duration kTimeToReport = kSealDelay + std::chrono::milliseconds(100);

}  // namespace

PlayingRecord::PlayingRecord(Agenda& agenda, const Homes& homes, std::uint32_t hosts,
                             Duration frame, Duration first_opening, TurnHandler on_turn)
    : agenda_(agenda),
      homes_(homes),
      frame_(frame),
      on_turn_(std::move(on_turn)),
      hosts_(hosts),
      out_for_(homes.seats.size()) {
  agenda_.at(first_opening, [this] { open(); });
}

void PlayingRecord::note_speed(std::uint32_t host, double phones) {
  Host& one = hosts_[host];
  const Duration since = std::exchange(one.speed_since, agenda_.now());
  one.work +=
      std::exchange(one.speed, phones) * to_seconds(agenda_.now() - since) / to_seconds(frame_);
}

void PlayingRecord::note_phones(std::uint32_t host, std::uint32_t own_places,
                                const GuestSeats& guests) {
  Host& one = hosts_[host];
  one.own_places = own_places;
  if (one.guests.back().second != guests) one.guests.emplace_back(agenda_.now(), guests);
}

void PlayingRecord::note_out(std::uint32_t host, bool is_out) {
  Duration& since = hosts_[host].in_since;
  since = is_out ? Duration::max() : std::min(since, agenda_.now());
}

void PlayingRecord::open() {
  for (std::uint32_t number = 0; number < hosts_.size(); ++number) {
    Host& host = hosts_[number];
    note_speed(number, host.speed);
    host.work = 0;
    host.was_stopped = false;
    host.own_at_opening = host.own_places;
    host.guests.erase(host.guests.begin(), host.guests.end() - 1);
  }
  agenda_.after(frame_, [this] { close(); });
}

void PlayingRecord::close() {
  Played played;
  for (std::uint32_t number = 0; number < hosts_.size(); ++number) {
    note_speed(number, hosts_[number].speed);
    played.push_back(played_by(number));
    if (hosts_[number].in_since <= agenda_.now() - frame_)
      on_turn_(number, turn_of(hosts_[number]));
  }
  agenda_.after(kTimeToReport, [this, all = std::move(played), opening = agenda_.now() - frame_] {
    count(all, opening);
  });
  open();
}

std::vector<SeatStretch> PlayingRecord::played_by(std::uint32_t number) const {
  const Host& host = hosts_[number];
  if (host.was_stopped || host.own_at_opening > host.work) return {};
  std::vector<SeatStretch> played;
  GuestSeats guests = host.guests.back().second;
  const auto count = static_cast<double>(guests.count());
  if (count > 0 && host.own_at_opening + count <= host.work) {
    const Duration from = agenda_.now() - from_seconds(to_seconds(frame_) * count / host.work);
    for (std::size_t i = host.guests.size() - 1; i > 0 && host.guests[i].first > from; --i) {
      guests = guests.without(guests.without(host.guests[i - 1].second));
    }
    played = guests.stretches();
  }
  if (host.own_at_opening > 0) played.push_back({number, {0, host.own_at_opening}});
  return played;
}

PlayedTurn PlayingRecord::turn_of(const Host& host) {
  const auto work = static_cast<std::uint32_t>(host.work);
  PlayedTurn turn{.was_away = host.was_stopped,
                  .places = std::min(host.own_at_opening, host.own_places),
                  .places_in_time = std::min(host.own_at_opening, work)};
  const GuestSeats& at_opening = host.guests.front().second;
  if (host.guests.back().second.without(at_opening).empty()) turn.guests = at_opening.count();
  turn.guests_in_time = std::min(turn.guests, work - turn.places_in_time);
  return turn;
}

void PlayingRecord::count(const Played& played, Duration opening) {
  std::vector<RangeSet> out;
  out.reserve(homes_.seats.size());
  for (const std::uint32_t seats : homes_.seats) out.emplace_back(Range{0, seats});
  for (std::size_t host = 0; host < hosts_.size(); ++host) {
    if (hosts_[host].in_since > opening) continue;
    for (const SeatStretch& stretch : played[host]) out[stretch.home].remove(stretch.places);
  }
  outages_.at_the_end = 0;
  for (std::size_t home = 0; home < out.size(); ++home) {
    std::vector<RangeSet>& streaks = out_for_[home];
    for (RangeSet& streak : streaks) streak = streak.shared_with(out[home]);
    streaks.insert(streaks.begin(), out[home]);
    std::erase_if(streaks, [](const RangeSet& streak) { return streak.empty(); });
    outages_.longest = std::max<std::uint32_t>(outages_.longest, streaks.size());
    outages_.at_the_end += out[home].count();
  }
  outages_.outcomes += outages_.at_the_end;
}

}  // namespace layercast
