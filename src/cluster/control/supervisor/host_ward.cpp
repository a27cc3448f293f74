#include "cluster/control/supervisor/host_ward.h"

#include <algorithm>
#include <utility>

#include "cluster/collector/messages.h"
#include "cluster/collector/progress_record.h"

namespace layercast::inline control {

HostWard::HostWard(Network& network, const Layout& layout, const Path& data_directory)
    : network_(network), layout_(layout), progress_file_(data_directory / kProgressFile) {}

void HostWard::note_death() {
  const std::optional<Predecessor> dead = read_progress(progress_file_);
  if (!dead || dead->death == Death::kKilled || dead->is_outdated) return;
  const std::optional<Incarnation> mark = Lineage(dead->progress.incarnation.host, dead).mark_end();
  if (!mark || std::exchange(told_, mark->mark->end) == mark->mark->end) return;

  const Report report = seal(*mark);
  const std::string delivery = serialize(Delivery{{report}});
  const std::string receipt = serialize(Receipt{{report.key}});
  for (const Node& node : layout_.with_role(RoleKind::kCollector)) {
    std::unique_ptr<Link>& link = deliveries_.at(node.index);
    const auto received = [&link, receipt](std::string_view answer) {
      if (answer == receipt) link.reset();
    };
    link = network_.dial(
        node, kGiveService,
        {.opened = [&link, delivery] { link->send(delivery); }, .received = received});
  }
}

bool HostWard::is_telling() const {
  return std::ranges::any_of(deliveries_, [](const auto& link) { return link != nullptr; });
}

}  // namespace layercast::inline control
