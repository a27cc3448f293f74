#include "cluster/feed/clock/leap_record.h"

#include <algorithm>

namespace layercast::inline feed {

void LeapRecord::note_agreement(const std::string& peer, const TimeAnswer& answer,
                                const RunClock& clock, bool came_promptly) {
  Agreements& agreements = peers_[peer];
  agreements.last = answer.at_least;
  agreements.is_sound = !answer.lapse && answer.kept_since <= agreements.last_prompt_before_leap;
  if (came_promptly) agreements.last_prompt = answer.at_least;
  agreements.asked = clock.at_least(answer.asked);
  agreements.most_lag = answer.at_most - agreements.asked;
}

void LeapRecord::note_leap(const RunClock& stale, const RunClock& fresh, Instant now,
                           std::span<const std::string> witnesses) {
  std::optional<Duration> right_at;
  for (const std::string& peer : witnesses) {
    const Agreements& agreed = peers_[peer];
    right_at = std::max(right_at, agreed.last_prompt);
    if (agreed.most_lag < fresh.at_least(now) - stale.at_most(now)) {
      right_at = std::max(right_at, std::optional(agreed.asked));
    }
  }
  const Duration last_answer = stale.at_least(std::min(stale.known_at, now));
  lapse_ = {std::min(right_at.value_or(last_answer), last_answer), fresh.at_least(now)};
  stale_start_ = now - stale.at_most(now);
  leapt_at_ = now;
  longest_leap_ = fresh.at_most(now) - stale.at_least(now);
  is_shared_ = false;
  for (auto& [peer, agreements] : peers_) {
    agreements.last_before_leap = agreements.last;
    agreements.last_prompt_before_leap = agreements.last_prompt;
    agreements.is_sound = false;
  }
}

Duration LeapRecord::vouched_for() const {
  Duration latest = Duration::min();
  for (const auto& [peer, agreements] : peers_) {
    if (agreements.is_sound) {
      latest = std::max(latest, agreements.last_prompt_before_leap.value_or(latest));
    }
  }
  return latest;
}

void LeapRecord::hear(const std::string& peer, Lapse theirs) {
  const std::optional<Duration> agreed = peers_[peer].last_before_leap;
  peers_[peer].is_sound = false;
  const Duration from = std::max(theirs.from, vouched_for());
  if (lapse_ && agreed && from < *agreed && *agreed < theirs.to) {
    lapse_->from = std::min(lapse_->from, from);
    is_shared_ = true;
  }
}

std::optional<LeapRecord::Behind> LeapRecord::behind_with_a_peer() const {
  if (!lapse_ || !is_shared_) return std::nullopt;
  return Behind{stale_start_ + lapse_->from, leapt_at_, longest_leap_};
}

}  // namespace layercast::inline feed
