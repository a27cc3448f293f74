// From what the tables expect to what a certificate shows. Each finding corrects the tables'
// hazards, and adds the promises that turn out to bind.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/planner/evaluation/run_certificate.h"

namespace layercast::inline planner {

struct CertifiedRun {
  const Policy& policy() const { return run->policy(); }

  std::shared_ptr<const PlannedRun> run;
  // For each of the problem's promises.
  std::vector<Finding> findings;
};

// Corrected by a small sample. With `screen`, it also looks at the promises that do not bind yet.
Policy calibrated(const Policy& policy, bool screen = false);

// Whether every segment keeps every promise by itself, by a certificate for each cover. If not, the
// corrections rise, or more promises bind.
bool keeps_each_segment(Policy& policy);

// One certificate of the whole run, just as the policy sends it.
std::optional<CertifiedRun> certified_once(const Policy& policy);
// The same for a policy that aimed at something else: each group may fail this often.
std::optional<CertifiedRun> certified_once(const Policy& policy, std::span<const double> allowed);

// Settles the prices, certifies and learns, a few times over. With `as_it_is`, the first attempt is
// at the prices given. It is a pure function of its arguments.
std::optional<CertifiedRun> certified(Policy policy, Effort effort, bool as_it_is = false);

}  // namespace layercast::inline planner
