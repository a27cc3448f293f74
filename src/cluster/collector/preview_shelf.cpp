#include "cluster/collector/preview_shelf.h"

#include "cluster/standins/rules.h"
#include "results/evidence/previews.h"

namespace layercast::inline collector {
namespace {

ReportKey key_of_batch(std::uint32_t host, const BatchPreview& preview) {
  return {preview.run, host, preview.incarnation, preview.segment};
}

}  // namespace

void PreviewShelf::put(std::uint32_t host, BatchPreview preview, Instant now) {
  Process& process = processes_[{host, preview.incarnation}];
  process.heard_at = now;
  drop_the_reported(host, process);
  if (process.previews.size() == kMostKept) process.previews.pop_front();
  process.previews.push_back(std::move(preview));
}

void PreviewShelf::hear(std::uint32_t host, const HostBeat& beat, Instant now) {
  const auto found = processes_.find({host, beat.incarnation});
  if (found != processes_.end()) found->second.heard_at = now;
}

std::vector<Report> PreviewShelf::take_those_of_the_silent(Instant now) {
  std::vector<Report> reports;
  for (auto entry = processes_.begin(); entry != processes_.end();) {
    const std::uint32_t host = entry->first.first;
    Process& process = entry->second;
    if (now - process.heard_at < StandInRules().silence) {
      ++entry;
      continue;
    }
    drop_the_reported(host, process);
    for (const BatchPreview& preview : process.previews) {
      reports.push_back({key_of_preview(key_of_batch(host, preview)),
                         {preview.sealed.begin(), preview.sealed.end()}});
    }
    entry = processes_.erase(entry);
  }
  return reports;
}

void PreviewShelf::drop_the_reported(std::uint32_t host, Process& process) const {
  std::erase_if(process.previews, [&](const BatchPreview& preview) {
    return held_.contains(key_of_batch(host, preview));
  });
}

}  // namespace layercast::inline collector
