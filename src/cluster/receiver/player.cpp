#include "cluster/receiver/player.h"

#include <algorithm>
#include <array>
#include <utility>

#include "cluster/receiver/timetable.h"

namespace layercast::inline receiver {

Player::Player(const RunSettings& settings, const PhoneShare& share, RingReader& ring,
               ResultTable& table, Clocks clocks)
    : run_(settings.id),
      scenario_(settings.scenario),
      cast_(share, ring.seating()),
      ring_(ring),
      table_(table),
      clocks_(std::move(clocks)) {
  free_scratch();
}

// With a process for each phone, memory runs out long before time does.
void Player::free_scratch() {
  phones_.reset();  // Or both would be there at once.
  phones_ = std::make_unique<Phones>(scenario_, chosen_kernel(),
                                     cast_.is_a_lone_phone() ? Scratch::kLean : Scratch::kAmple);
  tuned_to_.reset();
}

void Player::tune(std::uint32_t segment) {
  if (std::exchange(tuned_to_, segment) == segment) return;
  phones_->tune(ring_.air(run_, segment));
  size_.begin_segment();
}

void Player::gather(Pass& pass) {
  constexpr std::uint32_t kPlacesAhead = 16;  // Places lie far apart, so each misses the cache.
  places_.clear();
  numbers_.clear();
  for (const std::uint32_t size = size_.next(); places_.size() < size && !pass.is_over();) {
    if (pass.is_single() && !places_.empty()) break;
    const bool repeats = pass.is_repeating();
    const std::uint32_t place = pass.next_place();
    table_.prefetch(pass.segment(), pass.place_after(kPlacesAhead));
    if (!repeats && table_.result(pass.segment(), place)) continue;
    // No stand-in can mend a late try, so that is repeated here even if it has been handed over.
    if (!repeats && cast_.is_handed_over(pass.segment(), place)) continue;
    if (!repeats && ring_.seating().exists()) table_.set_begun(pass.segment(), place);
    places_.push_back(place);
    numbers_.push_back(cast_.phone_at(pass.segment(), place));
  }
}

// Of a cohort that overran its margin: it would not have with a core of its own. One that was
// stopped has no such evidence.
bool Player::was_kept_from_core(std::optional<Duration> own) const {
  const Duration margin = scenario_.times().margin();
  return own && *own <= margin;
}

// A try that the deadline cuts short takes no layer away that an earlier one verified in time.
void Player::write(std::uint32_t segment, std::uint32_t place, PhoneResult result) {
  if (const std::optional<PhoneResult> earlier = table_.result(segment, place)) {
    if (result.outcome.layer < earlier->outcome.layer) result = *earlier;
    result.was_retried = true;
  }
  table_.set_result(segment, place, result);
}

void Player::rest(Pass& pass, Instant now) const {
  const Duration left =
      last_decode_time(scenario_, pass.segment()) - ring_.time_of(pass.segment(), now);
  pass.rest(now, std::min(longest_booking(scenario_.times()), left / 2));
}

void Player::play_cohort(Pass& pass, Instant now) {
  const bool repeats = pass.is_repeating();
  const bool books = repeats || has_dear_phones_;
  if (books && !clocks_.book_core(now, now + longest_booking(scenario_.times())))
    return rest(pass, now);
  tune(pass.segment());
  gather(pass);
  const std::optional<Instant> failed_at = places_.empty() ? std::nullopt : play_gathered(pass);
  if (books) clocks_.free_core();
  if (repeats && failed_at) rest(pass, *failed_at);
}

std::optional<Instant> Player::play_gathered(Pass& pass) {
  const std::uint32_t segment = pass.segment();
  const auto size = static_cast<std::uint32_t>(places_.size());
  const SegmentTimes times = scenario_.times();
  const Duration latest = last_decode_time(scenario_, segment) - times.frame_start(segment + 1);
  std::array<PhoneResult, kMaxLayers + 1> by_layer{};
  // The reading is on the cohort's clock. It makes the scheduler look whether the thread's turn is
  // over, so on a shared core much of a receiver's waiting begins in it.
  const Instant start = clocks_.now();
  const ThreadUsage usage = clocks_.usage();
  const std::span<const Outcome> outcomes = phones_->play(numbers_, [&](std::uint32_t layer) {
    const Instant now = clocks_.now();
    PhoneResult& verified = by_layer[layer];
    verified.latency = now - start;
    verified.decode_time = ring_.time_of(segment, now) - times.frame_start(segment + 1);
    return verified.latency <= times.margin() && verified.decode_time <= latest;
  });
  const Duration took = clocks_.now() - start;
  const bool overran = took > times.margin();
  const auto own = overran ? own_time_between(usage, clocks_.usage()) : std::nullopt;
  const bool was_crowded = size > 1 && own && *own > times.margin();
  const bool plays_again = was_crowded || (overran && was_kept_from_core(own));
  size_.note(size, took);
  if (was_crowded) pass.repeat_singly();
  if (own && size == 1) has_dear_phones_ = *own > size_.allowed();

  if (ring_.lapped(segment)) return std::nullopt;
  for (std::uint32_t i = 0; i < size; ++i) {
    const Ladder ladder = scenario_.ladder_of(scenario_.groups[scenario_.group_of(numbers_[i])]);
    PhoneResult result = by_layer[ladder.in_plan(outcomes[i].layer)];
    result.outcome = outcomes[i];
    write(segment, places_[i], result);
    if (plays_again && result.outcome.cause == Cause::kMissed) pass.put_back(places_[i]);
  }
  return plays_again && !was_crowded ? std::optional(start + took) : std::nullopt;
}

}  // namespace layercast::inline receiver
