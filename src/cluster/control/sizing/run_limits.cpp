#include "cluster/control/sizing/run_limits.h"

#include <fmt/core.h>

#include <cmath>

#include "cluster/control/sizing/capacity.h"
#include "cluster/layout/layout.h"
#include "cluster/net/network.h"
#include "core/base/error.h"

namespace layercast::inline control {
namespace {

constexpr double kStoreDiskBytes = 130e6;  // etcd reserves two files for its log.

// The smallest commit took about 3 ms with the store on its machine. No shorter segment was tried.
constexpr std::uint32_t kQuickestCommitMs = 2;

// The rest is for the deal, and for a tower's signature.
static_assert(kMaxSettingsBytes + (16 << 20) <= kMaxMessageBytes);

}  // namespace

void check_disk(const Scenario& scenario, std::uint32_t hosts, const Path& out) {
  const double plans = scenario.segments + kTowers * plans_held_by_tower(scenario);
  // The operator has a copy too.
  const double reports = (kCollectors + 1) * disk_for_reports(scenario, hosts);
  const double needed = kStores * kStoreDiskBytes + plans * scenario.budget + reports;
  const auto free = static_cast<double>(free_disk_space(out));
  if (needed <= free) return;
  throw MachineFailure(
      fmt::format("{}. It has {:.0f} MB free, and the run needs at least {:.0f} MB",
                  full_disk(out).what(), free / 1e6, needed / 1e6));
}

void check_store(const Planner& planner, double most_bytes) {
  const Scenario& scenario = planner.scenario();
  const auto segments = static_cast<double>(scenario.segments);
  if (segments * scenario.budget < most_bytes / 2) return;  // Even without compression.
  const double bytes = segments * largest_stored_plan(planner);
  if (bytes <= most_bytes) return;
  throw BadInput(fmt::format(
      "the plans of this run would take {:.1f} GB in the store, whose limit is {:.0f} GB. Use at "
      "most {:.0f} segments",
      bytes / 1e9, most_bytes / 1e9, std::floor(segments * most_bytes / bytes)));
}

void check_settings(const RunSettings& settings, std::size_t most_bytes) {
  const std::size_t bytes = serialize(settings).size();
  if (bytes <= most_bytes) return;
  throw BadInput(fmt::format(
      "this scenario takes {:.0f} MB with its seats and traces, and a rehearsal's limit is {:.0f} "
      "MB. "
      "Use fewer seats or shorter traces, or `simulate`",
      std::ceil(static_cast<double>(bytes) / 1e6), static_cast<double>(most_bytes) / 1e6));
}

void check_pace(const Scenario& scenario) {
  const std::uint64_t before_air = std::uint64_t{scenario.plan_ahead} + 1;
  const std::uint64_t on_air =
      std::uint64_t{scenario.segments} * scenario.segment_ms / kQuickestCommitMs;
  if (before_air + on_air >= scenario.segments) return;
  throw MachineFailure(fmt::format(
      "segments of {} ms cannot be aired in real time: the store takes at least {} ms to commit "
      "each one's plan. Use longer segments, a plan_ahead that covers the run, or --force",
      scenario.segment_ms, kQuickestCommitMs));
}

}  // namespace layercast::inline control
