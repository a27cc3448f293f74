#include "cluster/host/speed/speed_gauge.h"

#include <algorithm>
#include <numeric>

namespace layercast::inline host {
namespace {

using namespace std::chrono_literals;

// The kernel counts in steps of 10 ms.
constexpr Duration kShortestLook = 100ms;
// With less of its cores than this, a host has rivals. The kernel's steps alone take up to 4%.
constexpr double kUndisturbedShare = 0.85;
constexpr Duration kBetweenContests = 1s;
// Hosts that share their cores would upset each other's contests. They take this for the result,
// which a receiver wins against two busy processes.
constexpr double kShareWonUntried = 0.1;
// The yardstick is not a phone, so only this much of a gain is believed.
constexpr double kMostSpeedUp = 1.25;
// A slowdown shows late, so by then there is a backlog. A host that is too slow for its seats gives
// up this much more than it lacks, to work that off.
constexpr double kExtraShed = 0.5;

}  // namespace

SpeedGauge::SpeedGauge(const RunSettings& settings, std::uint32_t host)
    : room_(settings.room_of(host)),
      seats_(host < settings.hosts ? settings.assignment().seats(host) : 0),
      hosts_here_(host < settings.sharing.size() ? settings.sharing[host] : 1),
      is_fixed_(room_.cores <= 0 ||
                (shares_cores() && hosts_here_ + settings.left_out.size() >= settings.hosts)),
      open_cores_(room_.cores * hosts_here_) {
  yardsticks_.fill(room_.yardstick);
}

void SpeedGauge::note(const MachineLook& look) {
  if (last_ && look.at - last_->at < kShortestLook) return;
  std::shift_right(yardsticks_.begin(), yardsticks_.end(), 1);
  yardsticks_[0] = look.yardstick;

  open_cores_ = look.cores;
  bool has_idled = true;
  if (last_ && last_->open && look.open) {
    const double seconds = to_seconds(look.at - last_->at);
    open_cores_ = std::clamp(to_seconds(*look.open - *last_->open) / seconds, 0.0, look.cores);
    has_idled = look.idle > last_->idle;
  }
  last_ = look;

  has_rivals_ = open_cores_ < kUndisturbedShare * std::min(look.cores, room_.cores * hosts_here_);
  if (shares_cores()) {
    cores_won_ = kShareWonUntried * look.cores;
  } else if (!has_rivals_ && has_idled) {
    // They are gone, and not just waiting behind busy receivers. The next may be of another kind.
    cores_won_ = 0;
    contested_at_.reset();
  }
}

std::uint32_t SpeedGauge::phones() const {
  if (is_fixed_) return room_.phones;
  const double cores = std::max(open_cores_, cores_won_) / hosts_here_;
  double phones = room_.phones * std::min(1.0, cores / room_.cores);
  if (const Duration yardsticks = std::reduce(yardsticks_.begin(), yardsticks_.end());
      room_.yardstick > Duration::zero() && yardsticks > Duration::zero()) {
    phones *= to_seconds(room_.yardstick * yardsticks_.size()) / to_seconds(yardsticks);
  }
  phones -= kExtraShed * std::max(0.0, seats_ - phones);
  return static_cast<std::uint32_t>(std::clamp<double>(phones, 0, kMostSpeedUp * room_.phones));
}

bool SpeedGauge::needs_a_contest(Instant now) const {
  return has_rivals_ && !shares_cores() &&
         (!contested_at_ || now - *contested_at_ >= kBetweenContests);
}

void SpeedGauge::note_contest(double cores_won, Instant now) {
  cores_won_ = cores_won;
  contested_at_ = now;
}

}  // namespace layercast::inline host
