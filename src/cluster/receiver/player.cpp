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
  drawn_.resize(Phones::batch_size(share.phones()));
}

// With a process for each phone, memory runs out long before time does.
void Player::free_scratch() {
  phones_ = std::make_unique<Phones>(scenario_, chosen_kernel(),
                                     share_.phones() == 1 ? Scratch::kLean : Scratch::kAmple);
}

void Player::tune(std::uint32_t segment, Patience patience) {
  segment_ = segment;
  patience_ = patience;
  phones_->tune(ring_.air(run_, segment));
  channel_.tune(segment, phones_->slots_by_mode());
  if (kept_.empty()) return;

  Receptions& kept = kept_[segment % kept_.size()];
  kept.by_place.resize(share_.phones());
  if (kept.segment == segment) return;
  kept.segment = segment;
  for (Reception& reception : kept.by_place) reception.heard.clear();
}

void Player::play(std::uint32_t first_place, std::uint32_t places) {
  const std::uint32_t phones = share_.phones();
  for (std::uint32_t next = first_place; next < first_place + places; ++next) {
    const std::uint32_t place = next < phones ? next : next - phones;
    const Outcome so_far = table_.result(segment_, place).value_or(PhoneResult{}).outcome;
    if (so_far.cause != Cause::kMissed) continue;
    attempts_.push_back({&reception_of(place), so_far});
    places_.push_back(place);
    if (attempts_.size() == drawn_.size()) play_batch();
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
  std::array<Duration, kMaxLayers + 1> verified_at{};  // By layer.
  const Duration latest = last_decode_time(scenario_, segment_);
  phones_->play(attempts_, patience_, [this, latest, &verified_at](std::uint32_t layer) {
    verified_at[layer] = ring_.time_of(segment_);
    return verified_at[layer] <= latest;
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
