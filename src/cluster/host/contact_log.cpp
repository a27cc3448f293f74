#include "cluster/host/contact_log.h"

#include <algorithm>
#include <utility>

#include "cluster/feed/timing.h"

namespace layercast::inline host {

void ContactLog::note(Instant now, Duration idle, Instant heard_at) {
  const Instant before = std::exchange(noted_at_, now);
  if (before > now || heard_at > silent_since_) {
    silent_since_ = before > now ? now : heard_at;
    idle_in_silence_ = {};
  }
  if (before >= now) return;
  idle_in_silence_ += std::min(idle, now - silent_since_);

  const Duration silence = now - silent_since_;
  const bool cut = silence >= kShortestCut && idle_in_silence_ >= silence / 2;
  steps_.push_back({before, now, idle, cut ? silent_since_ : Instant::max()});
}

Contact ContactLog::between(Instant from, Instant to) const {
  Duration length{};
  Duration idle{};
  for (const Step& step : steps_) {
    if (step.to < from) continue;
    if (step.cut_since < to) return Contact::kCutOff;
    if (step.from >= to) continue;
    length += step.to - step.from;
    idle += step.idle;
  }
  return idle < length / 2 ? Contact::kStarved : Contact::kInTouch;
}

void ContactLog::forget_before(Instant instant) {
  while (!steps_.empty() && steps_.front().to < instant) steps_.pop_front();
}

}  // namespace layercast::inline host
