#include "cluster/collector/mirror.h"

#include <algorithm>
#include <set>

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
    options_.coming = [this, earlier = collectors_.size()] { return coming_from_first(earlier); };
    collectors_.push_back(
        std::make_unique<Taker>(archive_, network_.dial(node, kTakeService, {}), options_));
  }
}

// Each report crosses the operator's link once: from the first collector that has it, and is
// sending.
Inventory Mirror::coming_from_first(std::size_t collectors) const {
  Inventory coming;
  for (std::size_t index = 0; index < collectors; ++index) {
    if (collectors_[index]->is_receiving()) coming.add(collectors_[index]->peer_holds());
  }
  return coming;
}

const Holdings& Mirror::holdings() const {
  static const Holdings nothing;
  const auto found = archive_.held().runs.find(run_);
  return found == archive_.held().runs.end() ? nothing : found->second;
}

std::size_t Mirror::collectors_copied() const {
  std::size_t heard = 0;
  for (const std::unique_ptr<Taker>& collector : collectors_) {
    if (!collector->is_open()) continue;
    if (!collector->peer_holds().without(archive_.held()).empty()) return 0;
    heard += collector->has_caught_up() ? 1 : 0;
  }
  return heard;
}

bool Mirror::has_all() const { return collectors_copied() >= kCopiesToAcknowledge; }

bool Mirror::has_all_of_three() const { return collectors_copied() == kCollectors; }

bool Mirror::has_all_on_offer() const {
  return collectors_copied() > 0 &&
         std::ranges::all_of(collectors_, [this](const std::unique_ptr<Taker>& collector) {
           return collector->peer_holds().without(archive_.held()).empty();
         });
}

bool Mirror::is_offered() const {
  return std::ranges::any_of(collectors_, [this](const std::unique_ptr<Taker>& collector) {
    return collector->peer_holds().runs.contains(run_);
  });
}

bool Mirror::is_catching_up() const {
  return std::ranges::any_of(collectors_, [](const std::unique_ptr<Taker>& collector) {
    return collector->is_receiving() && !collector->has_caught_up();
  });
}

void Mirror::await_all_offered() {
  for (const std::unique_ptr<Taker>& collector : collectors_) collector->await_all_offered();
}

bool Mirror::all_acknowledged() const {
  Inventory on_none{{{run_, holdings()}}};
  Inventory on_one_at_most = on_none;
  for (const std::unique_ptr<Taker>& collector : collectors_) {
    on_one_at_most = on_one_at_most.without(collector->peer_holds());
    on_one_at_most.add(on_none);
    on_none = on_none.without(collector->peer_holds());
  }
  if (has_all_of_three()) on_one_at_most = on_one_at_most.without(on_none);
  return archive_.is_open() && on_one_at_most.empty();
}

bool is_on_a_collector(Loop& loop, Network& network, const Layout& layout, RunId run,
                       Duration limit) {
  bool offered = false;
  std::set<std::uint32_t> heard;
  std::vector<std::unique_ptr<Link>> links;
  for (const Node& node : layout.with_role(RoleKind::kCollector)) {
    const auto received = [&, index = node.index](std::string_view bytes) {
      const ReportMessage message = parse_report_message(bytes);
      const auto* offer = std::get_if<Offer>(&message);
      offered = offered || (offer != nullptr && offer->held.runs.contains(run));
      heard.insert(index);
    };
    links.push_back(network.dial(node, kTakeService, {.received = received}));
  }
  loop.run_until([&] { return offered || heard.size() == kCollectors; }, limit);
  return offered;
}

}  // namespace layercast::inline collector
