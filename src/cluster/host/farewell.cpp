#include "cluster/host/farewell.h"

#include <utility>

namespace layercast::inline host {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPoll = 10ms;
// It outlasts any cut that is too short to be an absence, and the dial after that.
constexpr Duration kTimeToGetInTouch = 2s;
// The verdict takes a process for ended this long after a turn that it left alone.
constexpr Duration kTimeToSeal = 750ms;
static_assert(kTimeToGetInTouch + kTimeToSeal < kTimeToLeave);

}  // namespace

Farewell::Farewell(Loop& loop, HostRun& run, Reporter& reporter, std::function<void()> is_time)
    : run_(run),
      reporter_(reporter),
      is_time_(std::move(is_time)),
      looks_(loop.every(kPoll, [this] { look(); })) {
  run_.catch_up();
  step_began_ = BootClock::now();
}

void Farewell::look() {
  const Instant now = BootClock::now();
  if (is_playing_on_) {
    reporter_.ask();
    if (!reporter_.is_in_touch_since(step_began_) && now < step_began_ + kTimeToGetInTouch) return;
    is_playing_on_ = false;
    step_began_ = now;
    run_.end_after_past_turns();
  }
  if (!run_.has_ended() && now < step_began_ + kTimeToSeal) return;
  looks_.reset();
  is_time_();
}

}  // namespace layercast::inline host
