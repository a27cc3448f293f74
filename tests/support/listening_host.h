// A host that only listens to the feed and relays it, and notes all that it hears.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/feed/host_feed.h"
#include "cluster/feed/uplink/tree.h"
#include "support/test_cluster.h"

namespace layercast {

inline double count_of(TestNode& node, const std::string& counter) {
  return node.metrics.counter(counter, "").Value();
}

struct ListeningHost {
  struct Arrival {
    std::string packet;
    Instant at;
  };

  ListeningHost(TestCluster& cluster, std::uint32_t index)
      : node(cluster, name_of(NodeId{RoleKind::kHost, index})),
        feed(node.context, {.run_began =
                                [this](const RunSettings& settings) {
                                  runs.push_back(settings.id);
                                  arrivals.clear();
                                  heard = {};
                                },
                            .bundle_arrived =
                                [this](Bundle bundle) {
                                  heard.add(bundle.slots());
                                  for (std::string& packet : bundle.packets) {
                                    arrivals.emplace(bundle.first_slot++,
                                                     Arrival{std::move(packet), BootClock::now()});
                                  }
                                }}) {}

  bool has(Range slots) const { return RangeSet(slots).without(heard).empty(); }

  TestNode node;
  std::vector<RunId> runs;
  // Of the newest run.
  std::multimap<SlotNumber, Arrival> arrivals;
  RangeSet heard;
  HostFeed feed;
};

}  // namespace layercast
