#include "cluster/host/receivers/receiver_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/receiver/timetable.h"
#include "core/base/error.h"
#include "os/machine.h"

namespace layercast::inline host {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryAfterRefusal = 100ms;

}  // namespace

ReceiverPool::ReceiverPool(const RunSettings& settings, std::uint32_t host, Path memory_counts,
                           std::uint32_t hosts_here)
    : settings_(settings),
      host_(host),
      own_count_(receivers_of(settings.assignment(), host)),
      starter_(settings, host, {},
               waves_for(settings.scenario, hosts_here * own_count_, this_machine().cores),
               SeatingShape::of(settings, host, this_machine().cores / hosts_here)),
      memory_watch_(std::move(memory_counts)) {
  const PhoneAssignment assignment = settings.assignment();
  const auto add = [&](std::uint32_t number, std::size_t columns) {
    receivers_.emplace_back(settings.scenario, PhoneShare{assignment, host, number},
                            ResultTable(starter_.table_of(number), settings.scenario, columns));
  };
  const std::size_t columns = assignment.most_phones_per_process();
  for (std::uint32_t i = 0; i < own_count_; ++i) add(i, columns);
  for (std::uint32_t i = 0; i < seating_.shape().guest_receivers; ++i) {
    add(settings.receivers_per_host + i, seating_.shape().columns());
  }
  if (seating_.exists()) book_.emplace(assignment, host, seating_);
}

// Killed together they die together, rather than each while the one before is waited for.
ReceiverPool::~ReceiverPool() { dismiss(); }

void ReceiverPool::begin_with(std::uint32_t segment) {
  if (book_) book_->begin_with(segment);
}

void ReceiverPool::seat(std::uint32_t own_places, const GuestSeats& guests,
                        GuestBook::Progress progress) {
  ensure(book_.has_value());
  book_->seat(own_places, guests, progress);
  ring().ring_bell();
}

std::uint32_t ReceiverPool::most_guests() const {
  const bool all_play = std::ranges::all_of(for_guests(), &ReceiverProcess::is_free);
  return all_play ? seating_.shape().most_guests : 0;
}

std::uint32_t ReceiverPool::position_of(std::uint32_t receiver) const {
  return receiver < own_count_ ? receiver : own_count_ + receiver - settings_.receivers_per_host;
}

Instant ReceiverPool::start_some() {
  const Instant now = BootClock::now();
  hear_starter(now);
  if (starter_.is_busy()) return Instant::max();
  if (now < next_start_) return next_start_;
  Instant next = Instant::max();
  std::vector<std::uint32_t> wanted;
  for (ReceiverProcess& receiver : receivers_) {
    if (receiver.next_start() > now) {
      next = std::min(next, receiver.next_start());
      continue;
    }
    receiver.prepare_start();
    wanted.push_back(receiver.share().receiver);
  }
  if (wanted.empty()) return next;
  last_started_own_ = wanted.front() < own_count_;
  try {
    starter_.start(wanted);
    ++starts_;
  } catch (const MachineFailure& error) {
    note_refusal(wanted.front(), error.what(), now);
  }
  return next;
}

void ReceiverPool::hear_starter(Instant now) {
  for (Starter::News& news : starter_.take_news()) {
    ReceiverProcess& receiver = receivers_[position_of(news.receiver)];
    if (news.child) {
      receiver.adopt(std::move(news.child));
      (news.receiver < own_count_ ? refusal_ : guests_refusal_).clear();
    } else if (news.ending) {
      receiver.adopt(nullptr);
      receiver.note_ending(*news.ending, blame_for(*news.ending, memory_watch_), now);
    } else if (!news.refusal.empty()) {
      note_refusal(news.receiver, news.refusal, now);
    }
  }
}

void ReceiverPool::note_refusal(std::uint32_t receiver, const std::string& reason, Instant now) {
  if (receiver >= own_count_) {
    if (std::exchange(guests_refusal_, reason) != reason) {
      spdlog::warn("it cannot stand in for others: {}", reason);
    }
    return;
  }
  const std::string refusal =
      fmt::format("receiver {} of {}: {}", receiver + 1, own_count_, reason);
  if (std::exchange(refusal_, refusal) != refusal) spdlog::error("{}", refusal);
  next_start_ = now + kRetryAfterRefusal;
}

void ReceiverPool::check_signals(Instant now) {
  hear_starter(now);
  for (ReceiverProcess& receiver : receivers_) receiver.check_signals(now, memory_watch_);
}

void ReceiverPool::check_ready(Instant now) {
  hear_starter(now);
  for (ReceiverProcess& receiver : receivers_) {
    receiver.check_ready(now);
    receiver.note_resumption(now);
  }
  if (starts_ == 1 && most_to_restart_ == 0 && own_count_ > 0 && is_ready()) measure_start();
}

void ReceiverPool::measure_start() {
  Duration total{};
  for (const ReceiverProcess& receiver : own()) total += receiver.cpu_time();
  most_to_restart_ = host::most_to_restart(starter_.cost(total / own_count_), settings_.scenario,
                                           this_machine().cores);
}

void ReceiverPool::check_holds(Instant now, std::optional<Duration> time) {
  constexpr int kMostLooks = 64;
  int looks = 0;
  for (std::size_t left = receivers_.size(); left > 0 && looks < kMostLooks; --left) {
    next_to_check_ = (next_to_check_ + 1) % receivers_.size();
    if (receivers_[next_to_check_].check_hold(now, time)) ++looks;
  }
}

void ReceiverPool::restart_resume_clocks(Instant now) {
  for (ReceiverProcess& receiver : receivers_) receiver.restart_resume_clock(now);
}

bool ReceiverPool::is_ready() const {
  return !(starter_.is_busy() && last_started_own_) &&
         std::ranges::all_of(own(), &ReceiverProcess::is_ready);
}

bool ReceiverPool::has_started() const {
  return std::ranges::all_of(own(), &ReceiverProcess::has_started);
}

std::uint32_t ReceiverPool::reached() const {
  std::uint32_t least = settings_.scenario.segments;
  for (const ReceiverProcess& receiver : own()) least = std::min(least, receiver.reached());
  if (!book_) return least;

  std::uint32_t with_guests = book_->listed().end;
  for (const ReceiverProcess& receiver : for_guests()) {
    with_guests = std::min(with_guests, receiver.reached(seating_.edition()));
  }
  with_guests = std::max<std::uint32_t>(with_guests, book_->listed().begin);
  while (with_guests < book_->listed().end && !book_->has_guests(with_guests)) ++with_guests;
  return std::min(least, with_guests);
}

bool ReceiverPool::is_done_with(const Turn& turn) const {
  const auto is_done_with_guests = [&](const ReceiverProcess& one) {
    return !book_->has_guests(turn.segment) || one.is_done_with(turn, seating_.edition());
  };
  return std::ranges::all_of(own(), [&](const auto& one) { return one.is_done_with(turn); }) &&
         std::ranges::all_of(for_guests(), is_done_with_guests);
}

std::uint32_t ReceiverPool::slowest_resume() const {
  std::uint32_t most = 0;
  for (const ReceiverProcess& one : own()) most = std::max(most, one.slowest_resume());
  return most;
}

std::string ReceiverPool::obstacle() const {
  if (!refusal_.empty()) return refusal_;
  for (const ReceiverProcess& receiver : own()) {
    if (!receiver.failure().empty()) return receiver.failure();
  }
  return {};
}

Duration ReceiverPool::enter_outcomes(Batch& batch, const Turn& turn) const {
  batch.outcomes.resize(settings_.assignment().seats(host_));
  Duration longest{};
  for (const ReceiverProcess& receiver : own()) {
    longest = std::max(longest, receiver.enter_outcomes(batch, turn));
  }
  if (book_) list_unplayed(batch, turn.segment);
  return longest;
}

// Also those that it meant to play: a host may be slow before it knows, or be taken for lost.
void ReceiverPool::list_unplayed(Batch& batch, std::uint32_t segment) const {
  const HandoverOrder order(batch.outcomes.size());
  const std::uint32_t receivers = settings_.receivers_per_host;
  batch.unplayed_places = {};
  for (std::uint32_t place = 0; place < batch.outcomes.size(); ++place) {
    const std::uint32_t seat = order.seat_at(place);
    if (batch.outcomes[seat].cause == Cause::kMissed &&
        !receivers_[seat % receivers].table().was_begun(segment, seat / receivers)) {
      batch.unplayed_places.add(Range::only(place));
    }
  }
}

Duration ReceiverPool::enter_guests(Batch& batch, const Turn& turn) const {
  using Fate = ReceiverProcess::Fate;
  std::vector<Fate> fates;
  for (const ReceiverProcess& receiver : for_guests()) fates.push_back(receiver.fate_in(turn));
  Duration longest{};
  const auto try_at = [&](std::uint32_t position) -> std::optional<GuestBook::Try> {
    const Fate fate = fates[position % fates.size()];
    const ReceiverProcess& receiver = for_guests()[position % fates.size()];
    const std::uint32_t place = position / fates.size();
    if (fate == Fate::kAway) return std::nullopt;
    if (fate == Fate::kPresent && !receiver.table().was_begun(turn.segment, place)) {
      return std::nullopt;
    }
    const PhoneResult result = receiver.table().result(turn.segment, place).value_or(PhoneResult{});
    // On a whole block, only a process that is broken can blame the feed.
    if (fate == Fate::kCrashed || result.is_garbled || result.outcome.cause > Cause::kMissed) {
      return GuestBook::Try{{.cause = Cause::kFailed}, /*has_crashed=*/true};
    }
    receiver.enter_times(batch, result);
    if (result.outcome.layer > 0) longest = std::max(longest, result.decode_time);
    return GuestBook::Try{result.outcome};
  };
  batch.guests = book_->report(turn.segment, try_at);
  return longest;
}

PlayedTurn ReceiverPool::review(const Turn& turn) const {
  using Fate = ReceiverProcess::Fate;
  const auto was_there = [&](const ReceiverProcess& one) {
    return one.fate_in(turn) == Fate::kPresent;
  };
  const auto is_in_time = [&](std::span<const ReceiverProcess> some, std::uint32_t position) {
    const std::optional<PhoneResult> result =
        some[position % some.size()].table().result(turn.segment, position / some.size());
    return result && !result->is_garbled && result->outcome.cause != Cause::kMissed;
  };
  const GuestBook::Charge charge = book_->charge_in(turn.segment);
  PlayedTurn played{.was_away = !std::ranges::all_of(own(), was_there),
                    .places = charge.own_places,
                    .guests = charge.guests};
  const auto is_late = [&](std::uint32_t seat) {
    const Fate fate = played.was_away ? own()[seat % own_count_].fate_in(turn) : Fate::kPresent;
    return fate == Fate::kPresent ? !is_in_time(own(), seat) : fate == Fate::kCrashed;
  };
  const std::uint32_t seats = settings_.assignment().seats(host_);
  const HandoverOrder order(seats);
  while (played.places_in_time < seats && !is_late(order.seat_at(played.places_in_time))) {
    ++played.places_in_time;
  }
  if (std::ranges::all_of(for_guests(), was_there)) {
    for (std::uint32_t position = 0; position < played.guests; ++position) {
      if (is_in_time(for_guests(), position)) ++played.guests_in_time;
    }
  } else if (book_->has_guests(turn.segment)) {
    played.guests = seating_.guests(turn.segment);
  }
  return played;
}

Duration ReceiverPool::add_to(Batch& batch, const Turn& turn, Instant now) {
  memory_watch_.struck_lately();
  Duration longest = enter_outcomes(batch, turn);
  if (book_) longest = std::max(longest, enter_guests(batch, turn));
  for (ReceiverProcess& receiver : receivers_) receiver.add_to(batch, turn, now);
  batch.cpu_time +=
      starter_.cpu_time() - std::exchange(starters_cpu_reported_, starter_.cpu_time());
  return longest;
}

void ReceiverPool::doubt_misses_if_paused(Batch& batch, Instant from, Instant to,
                                          bool host_paused) const {
  for (const ReceiverProcess& receiver : own()) {
    receiver.doubt_misses_if_paused(batch, from, to, host_paused);
  }
  const auto was_paused = [&](const ReceiverProcess& one) { return one.was_paused(from, to); };
  if (host_paused || std::ranges::any_of(for_guests(), was_paused)) drop_late_guests(batch.guests);
}

bool ReceiverPool::dismiss() {
  starter_.kill();
  for (Starter::News& news : starter_.take_news()) {
    if (news.child) receivers_[position_of(news.receiver)].adopt(std::move(news.child));
  }
  for (const ReceiverProcess& receiver : receivers_) receiver.kill();
  return !starter_.is_busy() && std::ranges::all_of(receivers_, &ReceiverProcess::has_ended);
}

}  // namespace layercast::inline host
