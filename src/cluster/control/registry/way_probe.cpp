#include "cluster/control/registry/way_probe.h"

namespace layercast::inline control {

WayProbe::WayProbe(Network& network, const Node& node, const Location& theirs) {
  const auto probe = [&](const Location& location, const std::function<void()>& answered) {
    const Node fixed{node.role, node.index, location.address, location.first_port};
    return network.dial(fixed, kProbeService, {.opened = [node, location, answered] {
                          node.note_location(location);
                          answered();
                        }});
  };
  theirs_ = probe(theirs, [this] { theirs_.reset(); });
  own_ = probe(node.location(), [this] {
    theirs_.reset();
    own_.reset();
  });
}

}  // namespace layercast::inline control
