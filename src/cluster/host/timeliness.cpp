#include "cluster/host/timeliness.h"

#include <algorithm>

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

bool Timeliness::is_confirmed(std::uint32_t segment, Readings readings) const {
  const auto decoded = unsealed_.find(segment);
  return decoded == unsealed_.end() ||
         std::ranges::any_of(readings, [&](const ClockReading& reading) {
           return reading.shows_timely(decoded->second.done_by, times_.deadline(segment));
         });
}

Duration Timeliness::time_to_spare(std::uint32_t segment, Instant origin) const {
  const auto decoded = unsealed_.find(segment);
  if (decoded == unsealed_.end()) return Duration::zero();
  return origin + times_.deadline(segment) - decoded->second.done_by;
}

void Timeliness::add_to(Batch& batch, Readings readings) {
  const auto has_layer = [](Outcome outcome) { return outcome.layer > 0; };
  if (!is_confirmed(batch.segment, readings) && std::ranges::any_of(batch.outcomes, has_layer)) {
    const Instant decoded_by = unsealed_.at(batch.segment).done_by;
    batch.unconfirmed = {boot_number(), decoded_by};
    flagged_[batch.segment] = decoded_by;
    unanswered_.insert(decoded_by);
  }
  unsealed_.erase(batch.segment);
}

std::vector<ClockReading> Timeliness::review(Readings readings) {
  std::vector<ClockReading> news;
  for (const ClockReading& reading : readings) {
    const auto confirms = [&](const auto& flagged) {
      return reading.shows_timely(flagged.second, times_.deadline(flagged.first));
    };
    const Instant start = reading.at - reading.at_most;
    const bool is_better = predecessor_gone_by_ && reading.at >= *predecessor_gone_by_ &&
                           (!best_start_ || start > *best_start_ + kBetterBy);
    if (is_better) best_start_ = start;
    const bool is_first =
        std::erase_if(unanswered_, [&](Instant decoded) { return decoded <= reading.at; }) > 0;
    if (std::erase_if(flagged_, confirms) > 0 || is_better || is_first) news.push_back(reading);
  }
  return news;
}

std::optional<Instant> Timeliness::latest_unconfirmed() const {
  return flagged_.empty() ? std::nullopt : std::optional(flagged_.rbegin()->second);
}

}  // namespace layercast::inline host
