#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "cluster/layout/layout.h"
#include "cluster/net/network.h"
#include "core/coding/plan.h"
#include "os/clock.h"

namespace layercast::inline feed {

// The operator's anchor for a run: while it lives, it tells the towers that run time 0 is `start`.
class Timekeeper {
 public:
  Timekeeper(Loop& loop, Network& network, const Layout& layout, RunId run, Instant start);
  Timekeeper(const Timekeeper&) = delete;
  Timekeeper& operator=(const Timekeeper&) = delete;

 private:
  void answer(Link& tower, std::string_view bytes) const;

  RunId run_;
  Instant start_;
  std::vector<std::unique_ptr<Link>> towers_;
};

}  // namespace layercast::inline feed
