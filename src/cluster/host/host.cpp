#include "cluster/host/host.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <optional>
#include <system_error>
#include <utility>

#include "cluster/collector/reporter.h"
#include "cluster/feed/host_feed.h"
#include "cluster/feed/timing.h"
#include "cluster/host/host_run.h"
#include "cluster/receiver/timetable.h"
#include "core/base/error.h"

namespace layercast::inline host {
namespace {

constexpr Duration kSetUpRetry = std::chrono::milliseconds(500);

// The kernel's words for a refusal do not say which limit was met.
std::string with_limit(const std::string& refusal) {
  constexpr std::array<std::pair<int, const char*>, 4> kLimits{{
      {EAGAIN, "the limit on processes (ulimit -u, kernel.pid_max or the cgroup's pids.max)"},
      {EMFILE, "the limit on open files (ulimit -n)"},
      {ENFILE, "the machine's limit on open files (fs.file-max)"},
      {ENOMEM, "the limit on memory (ulimit -v or the cgroup's)"},
  }};
  for (const auto& [number, limit] : kLimits) {
    if (refusal.ends_with(std::generic_category().message(number))) {
      return refusal + "; raise " + limit + ", or use fewer hosts or receivers";
    }
  }
  return refusal;
}

class Host final : public Role {
 public:
  explicit Host(const NodeContext& context)
      : context_(context),
        reporter_(context),
        feed_(context, {.run_began = [this](const RunSettings& settings) { set_up(settings); },
                        .bundle_arrived =
                            [this](Bundle bundle) {
                              if (run_) run_->bundle_arrived(std::move(bundle));
                            }}),
        joining_(context.loop.every(kBeat, [this] { look_for_company(); })) {}

  RoleStatus status() const override {
    std::string obstacle = run_ ? run_->obstacle() : set_up_failure_;
    if (obstacle.empty()) obstacle = reporter_.trouble();
    const bool ready = obstacle.empty() && feed_.ready() && (!run_ || run_->is_ready());
    return {run_id_, ready, with_limit(obstacle)};
  }

 private:
  void set_up(const RunSettings& settings) {
    run_.reset();
    retry_.reset();
    run_id_ = settings.id;
    const std::string earlier_failure = std::exchange(set_up_failure_, {});
    if (context_.self.index >= settings.hosts) return;  // It only relays.
    try {
      run_.emplace(context_.loop, context_.metrics, settings, context_.self.index,
                   handlers(settings.scenario.times()));
    } catch (const MachineFailure& error) {
      set_up_failure_ = error.what();
      if (set_up_failure_ != earlier_failure) spdlog::error("{}", with_limit(set_up_failure_));
      retry_ =
          context_.loop.after(kSetUpRetry, [this, settings] { set_up(RunSettings(settings)); });
    }
  }

  void look_for_company() {
    const bool in_company = reporter_.is_linked() || feed_.heard_anybody_at() != Instant();
    if (in_company) joined_at_ = std::min(joined_at_, BootClock::now());
  }

  // A disk that hung and then lost power does not know. A sound one has them all.
  std::uint32_t sealed_by_predecessor(SegmentTimes times) const {
    const Duration saved = feed_.predecessor_heard_at() - kSealDelay - 2 * kSpoolPatience;
    return std::max(saved - times.time_allowed(), Duration::zero()) / times.frame_length();
  }

  HostRunHandlers handlers(SegmentTimes times) {
    return {.clock = [this] { return feed_.clock(); },
            .heard_back_end_at =
                [this] {
                  return std::max(feed_.heard_at(), std::ranges::max(reporter_.answered_at()));
                },
            .heard_relay_at = [this] { return feed_.heard_anybody_at(); },
            .ask_collectors = [this] { reporter_.ask(); },
            .joined_at = [this] { return std::min(joined_at_, BootClock::now()); },
            .began =
                [this, times](std::uint32_t first_segment) {
                  reporter_.begin(run_id_, first_segment, sealed_by_predecessor(times));
                },
            .sealed = [this](Batch batch) { reporter_.report(std::move(batch)); }};
  }

  const NodeContext context_;
  RunId run_id_ = 0;
  std::string set_up_failure_;
  Subscription retry_;
  Reporter reporter_;
  std::optional<HostRun> run_;
  HostFeed feed_;
  Instant joined_at_ = Instant::max();
  Subscription joining_;
};

}  // namespace

std::unique_ptr<Role> start_host(const NodeContext& context) {
  return std::make_unique<Host>(context);
}

}  // namespace layercast::inline host
