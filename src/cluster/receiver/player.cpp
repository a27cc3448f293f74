#include "cluster/receiver/player.h"

#include <algorithm>
#include <array>

#include "cluster/receiver/timetable.h"

namespace layercast::inline receiver {
namespace {

// A phone's receptions are kept if they take no more than this.
constexpr std::size_t kMostKeptBytes = 2048;

std::size_t blocks_to_keep(const Scenario& scenario) {
  const std::size_t blocks =
      first_segment_after(scenario, scenario.times().block_end(0) - Duration(1));
  const std::size_t bytes = sizeof(Reception) + words_for(scenario.budget) * sizeof(std::uint64_t);
  // With modes, what a phone hears in a slot is not known before the slot's header is.
  const bool can_keep = scenario.modes.empty() && blocks * bytes <= kMostKeptBytes;
  return can_keep ? blocks : 0;
}

}  // namespace

Player::Player(const RunSettings& settings, const PhoneShare& share, RingReader& ring,
               ResultTable& table)
    : run_(settings.id),
      scenario_(settings.scenario),
      share_(share),
      ring_(ring),
      table_(table),
      kept_(blocks_to_keep(scenario_)) {
  free_scratch();
  if (kept_.empty()) drawn_.resize(std::min(share.phones(), Phones::kAttemptsAtOnce));
}

// With a process for each phone, memory runs out long before time does.
void Player::free_scratch() {
  phones_ = std::make_unique<Phones>(scenario_, chosen_kernel(),
                                     share_.phones() == 1 ? Scratch::kLean : Scratch::kAmple);
}

void Player::tune(std::uint32_t segment, Patience patience) {
  segment_ = segment;
  patience_ = patience;
  is_tuned_ = false;
}

void Player::read_block() {
  is_tuned_ = true;
  phones_->tune(ring_.air(run_, segment_));
  const std::uint32_t next_slot = std::min(ring_.arrived(segment_), scenario_.budget - 1);
  phones_->hurry(spare_wanted(channel_.timeline(), next_slot));
  channel_.tune(segment_, phones_->slots_by_mode());
  if (kept_.empty()) return;

  Receptions& kept = kept_[segment_ % kept_.size()];
  kept.by_place.resize(share_.phones());
  if (kept.segment == segment_) return;
  kept.segment = segment_;
  for (Reception& reception : kept.by_place) reception.heard.clear();
}

void Player::play(std::uint32_t first_place, std::uint32_t places) {
  const std::uint32_t phones = share_.phones();
  for (std::uint32_t next = first_place; next < first_place + places; ++next) {
    const std::uint32_t place = next < phones ? next : next - phones;
    const Outcome so_far = table_.result(segment_, place).value_or(PhoneResult{}).outcome;
    if (so_far.cause != Cause::kMissed) continue;
    if (!is_tuned_) read_block();
    attempts_.push_back({&reception_of(place), so_far});
    places_.push_back(place);
    if (attempts_.size() == Phones::kAttemptsAtOnce) play_batch();
  }
  if (!attempts_.empty()) play_batch();
}

const Reception& Player::reception_of(std::uint32_t place) {
  Reception& reception =
      kept_.empty() ? drawn_[attempts_.size()] : kept_[segment_ % kept_.size()].by_place[place];
  if (kept_.empty() || reception.heard.empty()) channel_.draw(share_.phone_at(place), reception);
  return reception;
}

void Player::play_batch() {
  const Timeline& timeline = channel_.timeline();
  std::array<Duration, kMaxLayers + 1> verified_at{};  // The last time, by layer.
  phones_->play(attempts_, patience_, [this, &verified_at](std::uint32_t layer) {
    const Duration now = ring_.time_of(segment_);
    if (now > channel_.timeline().deadline(segment_)) return false;
    verified_at[layer] = now;
    return true;
  });

  for (std::size_t i = 0; i < attempts_.size() && !ring_.lapped(segment_); ++i) {
    Outcome outcome = attempts_[i].outcome;
    if (patience_ == Patience::kWait && outcome.cause == Cause::kFeed)
      outcome.cause = Cause::kMissed;
    PhoneResult result = table_.result(segment_, places_[i]).value_or(PhoneResult{});
    if (outcome == result.outcome) continue;
    if (outcome.layer > result.outcome.layer) {
      const Duration verified = verified_at[outcome.layer];
      result.decode_time = verified - timeline.frame_start(segment_ + 1);
      result.latency = verified - timeline.start_of_slot(
                                      timeline.run_slot({segment_, attempts_[i].needed_slot}));
    }
    result.outcome = outcome;
    table_.set_result(segment_, places_[i], result);
  }
  attempts_.clear();
  places_.clear();
}

}  // namespace layercast::inline receiver
