#include "results/replay/replays.h"

#include <utility>

#include "core/scenario/limits.h"

namespace layercast::inline results {

static_assert(kMaxGroups <= UINT16_MAX);

Replays::Replays(const RunDirectory& run, const Bands& bands, ReplayEffort effort)
    : run_(run),
      bands_(bands),
      effort_(std::move(effort)),
      counts_(run.settings().scenario.groups.size()) {}

void Replays::add(const SegmentOutcomes& outcomes, const std::optional<Plan>& plan) {
  ReplayJob job{.segment = outcomes.segment};
  std::optional<ReplayedSegment> stored;
  for (std::uint32_t host = 0; host < outcomes.hosts.size(); ++host) {
    if (outcomes.hosts[host].is_known_unharmed) continue;
    const std::vector<Outcome>& seats = outcomes.hosts[host].seats;
    for (std::uint32_t seat = 0; seat < seats.size(); ++seat) {
      const bool is_present = seats[seat].absent == Absence::kPresent;
      if (is_present && seats[seat].cause != Cause::kInDoubt) continue;
      if (!outcomes.hosts[host].is_reported(seat)) continue;
      const Band& band = bands_.of_seat(host, seat);
      if (band.needs <= (is_present ? seats[seat].layer : 0U)) continue;
      ++counts_[band.group].outcomes;
      if (!plan) {
        ++counts_[band.group].unplanned;
        continue;
      }
      if (!stored) stored = store_.find(job.segment, job.plan = digest(*plan));
      const std::uint32_t phone = bands_.assignment().phone_at(host, seat);
      if (const std::optional<Outcome> replayed = stored->of(phone)) {
        count(band.group, *replayed);
      } else {
        job.phones.push_back(phone);
        groups_.push_back(band.group);
      }
    }
  }
  if (!job.phones.empty()) jobs_.push_back(std::move(job));
  if (groups_.size() > effort_.most_waiting) settle();
}

const std::vector<ReplayCounts>& Replays::settle() {
  std::vector<ReplayJob> jobs = std::exchange(jobs_, {});
  const std::vector<std::uint16_t> groups = std::exchange(groups_, {});
  if (jobs.empty()) return counts_;
  decode(run_, jobs, effort_);
  auto group = groups.begin();
  for (const ReplayJob& job : jobs) {
    ReplayedSegment replayed = store_.find(job.segment, job.plan);
    for (std::size_t at = 0; at < job.phones.size(); ++at) {
      replayed.add(job.phones[at], job.outcomes[at]);
      count(*group++, job.outcomes[at]);
    }
    store_.put(replayed);
  }
  store_.save();
  return counts_;
}

void Replays::count(std::size_t group, Outcome replayed) {
  if (replayed.layer >= run_.settings().scenario.groups[group].target_layer) {
    ++counts_[group].reached;
  }
}

}  // namespace layercast::inline results
