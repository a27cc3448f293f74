#include "cluster/host/timeliness.h"

#include <algorithm>

#include "cluster/feed/timing.h"

namespace layercast::inline host {
namespace {

// Less than a decode has to spare.
constexpr Duration kBetterBy = std::chrono::milliseconds(2);

}  // namespace

void Timeliness::note_decoding(std::uint32_t segment, Instant origin, Instant now) {
  const Instant until = std::min(now, origin + times_.deadline(segment));
  Decoding& known = unsealed_.try_emplace(segment, Decoding{until, origin}).first->second;
  known = {std::max(known.done_by, until), std::max(known.latest_origin, origin)};
}

void Timeliness::note_last_decode(std::uint32_t segment, Duration decode_time) {
  const auto found = unsealed_.find(segment);
  if (found == unsealed_.end()) return;
  auto& [done_by, origin] = found->second;
  done_by = std::min(done_by, origin + times_.frame_start(segment + 1) + decode_time);
}

TowerSet Timeliness::timely_for(std::uint32_t segment, Readings readings) const {
  TowerSet towers = 0;
  for (const ClockReading& reading : readings) {
    towers |= reading.shows_timely_for(unsealed_.at(segment).done_by, times_.deadline(segment));
  }
  return towers;
}

bool Timeliness::is_confirmed(std::uint32_t segment, Readings readings) const {
  return !unsealed_.contains(segment) || timely_for(segment, readings) == kBothTowers;
}

Duration Timeliness::time_to_spare(std::uint32_t segment, Instant origin) const {
  const auto decoded = unsealed_.find(segment);
  if (decoded == unsealed_.end()) return Duration::zero();
  return origin + times_.deadline(segment) - decoded->second.done_by;
}

void Timeliness::flag(Batch& batch, Readings readings) const {
  const auto has_layer = [](Outcome outcome) { return outcome.layer > 0; };
  const auto has_layers = [&](const auto& some) {
    return std::ranges::any_of(some.outcomes, has_layer);
  };
  if (!is_confirmed(batch.segment, readings) &&
      (has_layers(batch) || std::ranges::any_of(batch.guests, has_layers))) {
    batch.unconfirmed = {boot_number(), unsealed_.at(batch.segment).done_by,
                         timely_for(batch.segment, readings)};
  }
}

void Timeliness::add_to(Batch& batch, Readings readings, Instant now) {
  flag(batch, readings);
  if (const auto& unconfirmed = batch.unconfirmed) {
    flagged_[batch.segment] = *unconfirmed;
    sealed_at_[batch.segment] = now;
    if (unconfirmed->timely_for == 0) unanswered_.insert(unconfirmed->decoded_by);
  }
  unsealed_.erase(batch.segment);
}

// Returns whether it is better than those that were reported.
bool Timeliness::note_for_predecessor(const ClockReading& reading) {
  if (!predecessor_gone_by_ || reading.at < *predecessor_gone_by_) return false;
  const Instant start = reading.at - reading.at_most;
  const auto [best, is_first] =
      best_starts_.try_emplace(reading.speaks_for(*predecessor_gone_by_), start);
  if (start <= best->second + kBetterBy) return is_first;
  best->second = start;
  return true;
}

std::vector<ClockReading> Timeliness::review(Readings readings) {
  std::vector<ClockReading> news;
  for (const ClockReading& reading : readings) {
    bool confirms = false;
    for (auto& [segment, known] : flagged_) {
      const TowerSet towers = reading.shows_timely_for(known.decoded_by, times_.deadline(segment));
      confirms = confirms || (towers & ~known.timely_for) != 0;
      known.timely_for |= towers;
    }
    if (confirms) {
      std::erase_if(flagged_, [](const auto& one) { return one.second.timely_for == kBothTowers; });
    }
    const bool is_better = note_for_predecessor(reading);
    const bool is_first =
        std::erase_if(unanswered_, [&](Instant decoded) { return decoded <= reading.at; }) > 0;
    if (confirms || is_better || is_first) news.push_back(reading);
  }
  return news;
}

std::vector<std::uint32_t> Timeliness::take_unanswered(Instant sealed_by) {
  std::vector<std::uint32_t> segments;
  while (!sealed_at_.empty() && sealed_at_.begin()->second <= sealed_by) {
    const std::uint32_t segment = sealed_at_.extract(sealed_at_.begin()).key();
    if (flagged_.contains(segment)) segments.push_back(segment);
  }
  return segments;
}

RunClock Timeliness::provable(const RunClock& clock, Readings readings, Instant now) {
  const auto has_waited_in_vain = [&](const auto& flagged) {
    const Batch::Unconfirmed& known = flagged.second;
    return known.timely_for == 0 && std::ranges::any_of(readings, [&](const ClockReading& one) {
             return one.at > known.decoded_by + kTimeQuestionGap;
           });
  };
  return provable_.widen(clock, readings, std::ranges::any_of(flagged_, has_waited_in_vain), now);
}

std::optional<Instant> Timeliness::latest_unconfirmed() const {
  return flagged_.empty() ? std::nullopt : std::optional(flagged_.rbegin()->second.decoded_by);
}

}  // namespace layercast::inline host
