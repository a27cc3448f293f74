#include "cluster/host/speed/speed_probe.h"

#include <system_error>
#include <thread>
#include <utility>

#include "cluster/host/speed/contest.h"
#include "os/cpu_times.h"
#include "os/machine.h"
#include "os/process.h"

namespace layercast::inline host {

SpeedProbe::SpeedProbe(const RunSettings& settings, std::uint32_t host) : gauge_(settings, host) {
  if (!gauge_.is_fixed()) yardstick_ = std::make_unique<Yardstick>();
}

std::uint32_t SpeedProbe::measure() {
  if (!gauge_.is_fixed()) look();
  return phones();
}

void SpeedProbe::look() {
  const std::vector<int> cpus = own_cpus();
  MachineLook look{.cores = cores_allowed(), .yardstick = yardstick_->time()};
  look.at = BootClock::now();
  if (const std::optional<CpuTimes> times = cpu_times(cpus)) {
    // Other hosts' receivers are not this one's children, but all have a lowered priority.
    const std::optional<Duration> own = gauge_.shares_cores() ? std::nullopt : receivers_cpu_time();
    look.idle = times->idle;
    look.stolen = times->stolen;
    look.open = times->idle + (own ? *own + process_cpu_time() : times->niced);
  }
  if (contest_.valid() && contest_.wait_for(Duration::zero()) == std::future_status::ready) {
    gauge_.note_contest(contest_.get(), look.at);
  }
  gauge_.note(look);
  if (!contest_.valid() && gauge_.needs_a_contest(look.at)) begin_contest(look.cores);
}

// On a machine that is this busy, waiting for the threads' end could hold the host up. One that
// refuses them has nothing to win.
void SpeedProbe::begin_contest(double cores) {
  std::packaged_task<double()> contest([cores] {
    try {
      return cores_won_of(cores);
    } catch (const std::system_error&) {
      return 0.0;
    }
  });
  std::future<double> result = contest.get_future();
  try {
    std::thread(std::move(contest)).detach();
    contest_ = std::move(result);
  } catch (const std::system_error&) {
    gauge_.note_contest(0, BootClock::now());
  }
}

}  // namespace layercast::inline host
