// A clock that leaps ahead has stood still at some time before. Peers that stood still with it went
// on agreeing, so this works out how far back it may have been behind. It touches no clock.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "cluster/feed/clock/run_clock.h"
#include "cluster/feed/protocol/message.h"

namespace layercast::inline feed {

class LeapRecord {
 public:
  // Between two instants of the boot clock, and by no more than so much.
  struct Behind {
    Instant since;
    Instant until;
    Duration by = Duration::max();

    bool operator==(const Behind&) const = default;
  };

  // The answer was within the slip of this node's clock.
  void note_agreement(const std::string& peer, const TimeAnswer& answer, const RunClock& clock,
                      bool came_promptly);
  // The clock went from `stale` to `fresh`. It was right when one of the witnesses, which are ahead
  // of it, last agreed, unless that answer was slow enough to hide the leap. With no such word, it
  // goes by its last answer from anybody.
  void note_leap(const RunClock& stale, const RunClock& fresh, Instant now,
                 std::span<const std::string> witnesses);
  // The peer has leapt too. If it last agreed with the stale clock within its own lapse, that was
  // worth nothing. What a peer that never leapt has confirmed stands all the same.
  void hear(const std::string& peer, Lapse theirs);

  // Of the last leap.
  const std::optional<Lapse>& lapse() const { return lapse_; }
  // The same, if a peer was behind along with this node, and so may have confirmed its clock.
  std::optional<Behind> behind_with_a_peer() const;
  // A peer that never leapt had agreed with the clock before that leap. Otherwise it may have been
  // behind from its first answer on.
  bool was_ever_right() const { return vouched_for() != Duration::min(); }

 private:
  struct Agreements {
    std::optional<Duration> last;
    std::optional<Duration> last_prompt;
    std::optional<Duration> last_before_leap;
    std::optional<Duration> last_prompt_before_leap;
    // It agrees with the clock that leapt, has never leapt itself, and has not restarted since it
    // agreed with the stale one.
    bool is_sound = false;
    // When the last one's question left, and how far behind the clock was then at most.
    Duration asked{};
    Duration most_lag = Duration::max();
  };

  // The last run time before the leap at which a sound peer promptly agreed.
  Duration vouched_for() const;

  std::map<std::string, Agreements> peers_;
  std::optional<Lapse> lapse_;
  Instant stale_start_;  // The earliest instant of run time 0, by the stale clock.
  Instant leapt_at_;
  Duration longest_leap_{};
  bool is_shared_ = false;
};

}  // namespace layercast::inline feed
