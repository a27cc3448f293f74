#include "cluster/control/supervisor/host_ward.h"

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
  courier_.emplace(network_, layout_, kGiveService, std::vector{seal(*mark)});
}

bool HostWard::is_telling() const { return courier_ && courier_->receipts() < kCollectors; }

}  // namespace layercast::inline control
