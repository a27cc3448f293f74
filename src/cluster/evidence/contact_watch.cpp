#include "cluster/evidence/contact_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/feed/timing.h"

namespace layercast::inline evidence {

ContactWatch::ContactWatch(Handlers handlers, Instant started)
    : handlers_(std::move(handlers)), log_(started) {}

void ContactWatch::watch_for(const Scenario& scenario) {
  if (pause_watch_) {
    look();
  } else {
    // A host that was waiting for a run has nothing to answer for until now.
    looked_at_ = BootClock::now();
    log_.note(looked_at_, Duration::max(), {{}, looked_at_, looked_at_, looked_at_});
  }
  shortest_pause_ = shortest_pause_in(scenario);
  gaps_ = GapWatch(shortest_pause_);
  pause_watch_.emplace(shortest_pause_);
  sleep_for(kLookPeriod);
}

void ContactWatch::look() {
  if (!pause_watch_) return;
  const Instant now = BootClock::now();
  const Instant before = std::exchange(looked_at_, now);
  gaps_.excuse(std::min(now - asleep_since_, asleep_for_));
  if (gaps_.find_gap()) {
    for (const PauseWatch::Pause& pause : pause_watch_->take_pauses()) {
      if (pause.to > before) weigh_pause({std::max(pause.from, before), pause.to});
    }
  }
  if (now - fed_at_ > kSilence) handlers_.ask_collectors();
  SignsOfLife heard = handlers_.heard();
  heard.bundle = fed_at_;
  log_.note(now, gaps_.idle(), heard);
}

void ContactWatch::sleep_for(Duration time) {
  asleep_since_ = BootClock::now();
  asleep_for_ = time;
}

void ContactWatch::weigh_pause(PauseWatch::Pause pause) {
  if (gaps_.shortest_gap() < shortest_pause_ && pause.to - pause.from < shortest_pause_) {
    if (gaps_.counts_queueing()) log_.note_brief_pause(pause.from, pause.to);
  } else if (gaps_.counts_queueing()) {
    note_pause(pause.from, pause.to);
  } else {
    log_.note_stall(pause.from, pause.to);
  }
}

void ContactWatch::note_pause(Instant from, Instant to) {
  spdlog::warn("this host stood still for {:.2f} s", to_seconds(to - from));
  log_.note_pause(from, to);
  pauses_.push_back({from, to});
}

}  // namespace layercast::inline evidence
