// The one loop that proposes and certifies. The tables propose prices, and a certificate judges the
// plans that those give. Each finding corrects the tables, and adds the promises that turn out to
// bind.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/planner/evaluation/run_certificate.h"

namespace layercast::inline planner {

struct Prediction;

struct CertifiedRun {
  const Policy& policy() const { return run->policy(); }

  std::shared_ptr<const PlannedRun> run;
  // For each of the problem's promises.
  std::vector<Finding> findings;
  // On the problem's scenario, if the search has had to make it.
  std::shared_ptr<const Prediction> prediction;
};

// Settles the prices, certifies and learns, a few times over. With `as_it_is`, the first attempt is
// at the prices given. It is a pure function of its arguments.
std::optional<CertifiedRun> certified(Policy policy, Effort effort, bool as_it_is = false);

// A certificate holds a promise to what it allows, and a low risk may aim below that.
bool reaches_aims(const CertifiedRun& kept);

// One attempt, at the prices given.
std::optional<CertifiedRun> certified_once(Policy policy);

// The tables leave room for a certificate's margin, which a closer look may not need. Where one
// packet is worth much of the bitrate, the plan just past their limit gets that look.
CertifiedRun at_the_limit(const CertifiedRun& found);

// For a policy that aimed at something else: each group may fail this often over the run.
std::optional<CertifiedRun> certified_within(const Policy& policy, std::span<const double> allowed);

// Whether one segment, sent just as the policy sends it, keeps all that the run is allowed.
bool is_certified_as_sent(const Policy& policy, const LayerSizes& sizes);

// Corrected by a small sample. With `screen`, it also looks at the promises that do not bind yet.
Policy calibrated(const Policy& policy, bool screen = false);

}  // namespace layercast::inline planner
