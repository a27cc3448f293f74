#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "cluster/layout/layout.h"
#include "cluster/net/network.h"
#include "core/coding/plan.h"
#include "os/clock.h"

namespace layercast::inline feed {

// The operator's anchor for a run: while it lives, it tells the towers the run time. It tells the
// hosts on other machines too, since each relay on the way would add a round trip to their doubt.
class Timekeeper {
 public:
  Timekeeper(Network& network, const Layout& layout, RunId run);
  Timekeeper(const Timekeeper&) = delete;
  Timekeeper& operator=(const Timekeeper&) = delete;

  // Run time 0 is this instant. Call it once.
  void start_at(Instant start);

 private:
  void offer_time(Link& node) const;
  void answer(Link& node, std::string_view bytes) const;

  RunId run_;
  std::optional<Instant> start_;
  std::vector<std::unique_ptr<Link>> nodes_;
};

}  // namespace layercast::inline feed
