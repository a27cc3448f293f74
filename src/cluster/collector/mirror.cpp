#include "cluster/collector/mirror.h"

#include <algorithm>

#include "cluster/collector/reporter.h"

namespace layercast::inline collector {

Mirror::Mirror(Loop& loop, Network& network, const Layout& layout, RunId run, const Path& file)
    : network_(network),
      nodes_(layout.with_role(RoleKind::kCollector)),
      run_(run),
      archive_(loop, file, [this] { dial_collectors(); }) {}

void Mirror::dial_collectors() {
  collectors_.clear();
  for (const Node& node : nodes_) {
    collectors_.push_back(std::make_unique<Taker>(archive_, network_.dial(node, kTakeService, {}),
                                                  Taker::Options{.run = run_}));
  }
}

const Holdings& Mirror::holdings() const {
  static const Holdings nothing;
  const auto found = archive_.held().runs.find(run_);
  return found == archive_.held().runs.end() ? nothing : found->second;
}

bool Mirror::has_all() const {
  std::size_t heard = 0;
  for (const std::unique_ptr<Taker>& collector : collectors_) {
    if (!collector->is_open()) continue;
    if (!collector->peer_holds().without(archive_.held()).empty()) return false;
    heard += collector->has_caught_up() ? 1 : 0;
  }
  return heard >= kCopiesToAcknowledge;
}

bool Mirror::is_catching_up() const {
  return std::ranges::any_of(collectors_, [](const std::unique_ptr<Taker>& collector) {
    return collector->is_open() && !collector->has_caught_up();
  });
}

bool Mirror::all_acknowledged() const {
  Inventory on_none{{{run_, holdings()}}};
  Inventory on_one_at_most = on_none;
  for (const std::unique_ptr<Taker>& collector : collectors_) {
    on_one_at_most = on_one_at_most.without(collector->peer_holds());
    on_one_at_most.add(on_none);
    on_none = on_none.without(collector->peer_holds());
  }
  return archive_.is_open() && on_one_at_most.empty();
}

}  // namespace layercast::inline collector
