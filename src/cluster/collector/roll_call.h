// A collector tells the towers whom it has links to, and they put that into their records. So it
// needs neither the run time nor reports of its own. See reconcile.proto, and Roll.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "cluster/node/role.h"

namespace layercast::inline collector {

// The collector's end.
class RollCall {
 public:
  explicit RollCall(const NodeContext& context);

  // Several times a second, with the writers that have had a link since the last call.
  void call(RangeSet heard);

 private:
  void accept(std::unique_ptr<Link> link);

  const Layout& layout_;
  std::vector<std::unique_ptr<Link>> towers_;
  // With the hosts that each looks after.
  std::vector<std::pair<Range, std::unique_ptr<Link>>> supervisors_;
  RangeSet children_;  // Named since the last call.
  Subscription service_;
};

// The other end, to all collectors. With a host's keys it keeps that host on the roll while it
// lives, and with the operator's, every host. Only a tower is told the roll.
class RollLinks {
 public:
  // `follows` unless the collector may have called a roll that did not arrive.
  using Called = std::function<void(std::uint32_t collector, const RangeSet& heard, bool follows)>;

  RollLinks(Network& network, const Layout& layout, Called called = {});
  RollLinks(const RollLinks&) = delete;
  RollLinks& operator=(const RollLinks&) = delete;

  // Puts them on the next roll. For a host that has no batch to name them in.
  void name(const RangeSet& numbers);

  std::size_t collectors_reached() const;

 private:
  void receive(std::uint32_t collector, std::string_view message);

  const Called called_;
  std::array<bool, kCollectors> follows_{};
  std::vector<std::unique_ptr<Link>> links_;
};

}  // namespace layercast::inline collector
