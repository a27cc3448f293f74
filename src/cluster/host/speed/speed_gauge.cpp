#include "cluster/host/speed/speed_gauge.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "cluster/standins/rules.h"

namespace layercast::inline host {
namespace {

using namespace std::chrono_literals;

// The kernel counts in steps of 10 ms.
constexpr Duration kShortestLook = 100ms;
// With less of its cores than this, a host has rivals. The kernel's steps alone take up to 4%.
constexpr double kUndisturbedShare = 0.85;
constexpr Duration kBetweenContests = 1s;
// Once others take this much more of the cores, they may not be those whom the last contest met.
constexpr double kShareOfNewRivals = 0.2;
// Hosts that share their cores would upset each other's contests. They take this for the result,
// which a receiver wins against two busy processes.
constexpr double kShareWonUntried = 0.1;
// The yardstick's phones are not the run's, so only this much of a gain is believed.
constexpr double kMostSpeedUp = 1.25;
// A slowdown shows late, so by then there is a backlog. A host that is too slow for its seats gives
// up this much more than it lacks, to work that off.
constexpr double kExtraShed = 0.5;

// Rivals cost more than the time that they take, since the host's own work does not shrink and they
// cool the caches. Readings then scatter too, and a host keeps the seats of its luckiest. See
// journal/bugs/Z1600-a-halved-core-is-overrated.md.
double worth_beside_rivals(double share_left) {
  return std::midpoint(1.0, std::min(1.0, share_left / kUndisturbedShare));
}

}  // namespace

SpeedGauge::SpeedGauge(const RunSettings& settings, std::uint32_t host)
    : room_(settings.room_of(host)),
      seats_(host < settings.hosts ? settings.assignment().seats(host) : 0),
      hosts_here_(host < settings.sharing.size() ? settings.sharing[host] : 1),
      is_fixed_(room_.cores <= 0 ||
                (shares_cores() && hosts_here_ + settings.left_out.size() >= settings.hosts)),
      open_cores_(room_.cores * hosts_here_),
      yardstick_(room_.yardstick) {}

// Each is of one core at one moment, and so scatters far more than the machine's speed does. Only a
// whole second of clearly slower ones counts at once.
void SpeedGauge::note_yardstick(Duration time) {
  constexpr int kInTheMean = 16;
  constexpr double kClearlySlower = 1.25;
  std::shift_right(yardsticks_.begin(), yardsticks_.end(), 1);
  yardsticks_[0] = time;
  yardstick_ += (std::min(time, 2 * yardstick_) - yardstick_) / kInTheMean;
  if (const Duration least = std::ranges::min(yardsticks_); least > kClearlySlower * yardstick_)
    yardstick_ = least;
}

void SpeedGauge::note(const MachineLook& look) {
  if (last_ && look.at - last_->at < kShortestLook) return;
  note_yardstick(look.yardstick);

  open_cores_ = look.cores;
  bool has_idled = true;
  if (last_ && last_->open && look.open) {
    const double seconds = to_seconds(look.at - last_->at);
    open_cores_ = std::clamp(to_seconds(*look.open - *last_->open) / seconds, 0.0, look.cores);
    stolen_cores_ = to_seconds(look.stolen - last_->stolen) / seconds;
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
  // A contest is too short to meet a hypervisor's share, and that does not give way.
  const double won = last_ ? std::min(cores_won_, last_->cores - stolen_cores_) : 0;
  const double cores = std::max(open_cores_, won) / hosts_here_;
  double phones = room_.phones * std::min(1.0, cores / room_.cores);
  if (has_rivals_) {
    phones *= worth_beside_rivals(cores / std::min(last_->cores / hosts_here_, room_.cores));
  }
  if (room_.yardstick > Duration::zero() && yardstick_ > Duration::zero())
    phones *= to_seconds(room_.yardstick) / to_seconds(yardstick_);
  phones -= kExtraShed * std::max(0.0, seats_ - phones);
  return static_cast<std::uint32_t>(std::clamp<double>(phones, 0, kMostSpeedUp * room_.phones));
}

std::uint32_t SpeedGauge::trusted_phones() const {
  if (is_fixed_) return phones();
  const StandInRules rules;
  const double for_its_own = std::ceil(seats_ / rules.fill);
  return std::min<double>(phones(), std::max(rules.trust * phones(), for_its_own));
}

bool SpeedGauge::needs_a_contest(Instant now) const {
  if (!has_rivals_ || shares_cores()) return false;
  return !contested_at_ || now - *contested_at_ >= kBetweenContests ||
         open_cores_ < open_at_contest_ - kShareOfNewRivals * last_->cores;
}

void SpeedGauge::note_contest(double cores_won, Instant now) {
  cores_won_ = cores_won;
  contested_at_ = now;
  open_at_contest_ = open_cores_;
}

}  // namespace layercast::inline host
