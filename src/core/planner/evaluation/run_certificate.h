// The one certificate: how often promises fail over a whole run, by proof or with 99.9% confidence.
//
// It turns the run into the certifier's cases. A shed target counts as a failure, and so does a
// corrupted packet.
#pragma once

#include <span>
#include <vector>

#include "core/planner/evaluation/certifier.h"
#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {

// A promise, and how often it may fail. It may be for other channels than the run was planned for.
struct Claim {
  const Promise* promise = nullptr;
  double allowed = 0;
  // Whether to find its failure closely, even where a loose bound would keep it.
  bool tight = false;
  // Whether the phone that steers will do, in place of the worst that it stands for.
  bool is_only_screened = false;
  // In a part of a run: whether to find how often the worst start in a trace fails in just that
  // part, in place of what the plan is held to.
  bool is_within_part = false;
  // Plans that were all made before any is certified may meet the same paths, if those are dear.
  // They follow from this key, unless it is 0.
  std::uint64_t shared_key = 0;
};

// For each claim, with corruption and shed targets.
std::vector<Finding> certify(const PlannedRun& run, std::span<const Claim> claims, Effort effort);

// The same from just so many picks, whatever comes of it.
std::vector<Finding> sample_failures(const PlannedRun& run, std::span<const Claim> claims,
                                     std::size_t picks);

// The segments of a run that one set of plans sends, as one phone meets them.
struct MetPart {
  const PlannedRun* run = nullptr;
  const Promise* promise = nullptr;
  RangeSet segments;
  // Of the phone's outcomes.
  double share = 0;
};

// A bound on the failure from the worst start in a trace that the phone replays through all parts,
// and 1 if there is none.
double failure_from_one_start(std::span<const MetPart> parts, double allowed);

}  // namespace layercast::inline planner
