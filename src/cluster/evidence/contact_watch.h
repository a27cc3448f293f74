// Keeps a host's ContactLog, from the start of its process.
#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/evidence/contact_log.h"
#include "cluster/evidence/gap_watch.h"
#include "cluster/evidence/pause_watch.h"

namespace layercast::inline evidence {

// From one look to the next, at most. It bounds how well a pause is timed.
inline constexpr Duration kLookPeriod = std::chrono::milliseconds(50);

class ContactWatch {
 public:
  struct Handlers {
    // All but the bundle.
    std::function<SignsOfLife()> heard;
    // The feed is dry, so the collectors should be asked for a sign of life.
    std::function<void()> ask_collectors;
  };

  // Throws MachineFailure if there is no thread to be had, as does watch_for().
  explicit ContactWatch(Handlers handlers, Instant started = BootClock::now());

  // From now on it notices the pauses that matter to this scenario. Until the first call it notices
  // all that it can, since the time to resume may be shorter than any that excuses a phone.
  void watch_for(const Scenario& scenario);
  // It notices nothing until then.
  void rest() { pause_watch_.reset(); }

  // On the loop's thread. No pause before the call is overlooked.
  void look();
  // The next look is meant to come after this long.
  void sleep_for(Duration time);

  void note_bundle(Instant now) { fed_at_ = now; }
  void note_pause(Instant from, Instant to);
  // As note_pause(), for one that may be too brief to matter.
  void weigh_pause(PauseWatch::Pause pause);
  // Since the last call.
  std::vector<PauseWatch::Pause> take_pauses() { return std::exchange(pauses_, {}); }

  ContactLog& log() { return log_; }
  Duration shortest_pause() const { return shortest_pause_; }

 private:
  Handlers handlers_;
  ContactLog log_;
  Duration shortest_pause_ = shortest_pause_in(Scenario());
  GapWatch gaps_;  // Of the loop's own thread.
  std::optional<PauseWatch> pause_watch_{std::in_place};
  std::vector<PauseWatch::Pause> pauses_;
  Instant fed_at_;
  Instant looked_at_ = BootClock::now();
  Instant asleep_since_ = looked_at_;
  Duration asleep_for_ = kLookPeriod;
};

}  // namespace layercast::inline evidence
