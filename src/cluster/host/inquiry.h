// Asks the feed why a sealed segment's slots were overdue, and enters the answer in its batch.
// Proof of a cut can take longer than a short deadline, so a batch is kept for as long as the feed
// cannot tell. Its outcomes do not change meanwhile, and batches leave in the order they came.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/feed/uplink/uplink.h"
#include "core/scenario/scenario.h"
#include "results/format/batch.h"

namespace layercast::inline host {

// As the functions of HostFeed.
struct FeedWitness {
  std::function<FeedEvidence(const RangeSet& missing)> evidence;
  std::function<std::vector<Outage>()> outages;
};

class Inquiry {
 public:
  // Keeps a reference to the scenario.
  Inquiry(const Scenario& scenario, FeedWitness feed)
      : scenario_(scenario), feed_(std::move(feed)) {}

  // `overdue` is the slots of the batch's segment that the receivers may have had to go without.
  void open(Batch batch, RangeSet overdue);
  // The oldest batch, if its evidence is complete.
  std::optional<Batch> close_next();

  bool is_idle() const { return cases_.empty(); }

 private:
  struct Case {
    Batch batch;
    RangeSet overdue;
  };

  const Scenario& scenario_;
  FeedWitness feed_;
  std::deque<Case> cases_;
};

}  // namespace layercast::inline host
