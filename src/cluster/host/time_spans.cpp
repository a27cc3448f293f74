#include "cluster/host/time_spans.h"

#include <algorithm>

namespace layercast::inline host {

void TimeSpans::begin(Instant at) {
  if (!ongoing()) spans_.push_back({at, Instant::max()});
}

void TimeSpans::end(Instant at) {
  if (ongoing()) spans_.back().ended = std::max(at, spans_.back().began);
}

bool TimeSpans::ongoing() const { return !spans_.empty() && spans_.back().ended == Instant::max(); }

bool TimeSpans::touch(Instant from, Instant to, Duration shortest) const {
  return std::ranges::any_of(spans_, [&](const Span& span) {
    return span.began < to && span.ended >= std::max(from, span.began + shortest);
  });
}

void TimeSpans::forget_before(Instant instant) {
  std::erase_if(spans_, [&](const Span& span) { return span.ended < instant; });
}

}  // namespace layercast::inline host
