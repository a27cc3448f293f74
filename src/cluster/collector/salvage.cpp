#include "cluster/collector/salvage.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "cluster/collector/messages.h"
#include "core/base/error.h"
#include "results/storage/damaged_files.h"

namespace layercast::inline collector {
namespace {

constexpr std::size_t kReportsPerCommit = 1024;

std::size_t copy_whole_reports(const Path& damaged, ReportStore& fresh) {
  std::optional<ReportStore> old;
  Inventory left;
  try {
    left = inventory_of(old.emplace(damaged, ReportStore::Access::kReadOnly));
  } catch (const DamagedFile&) {
    return 0;
  }
  std::size_t copied = 0;
  while (!left.empty()) {
    std::vector<Report> reports;
    for (const ReportKey& key : left.earliest(kReportsPerCommit)) {
      left.remove(key);
      try {
        reports.push_back(read_whole(*old, key));
      } catch (const DamagedFile& error) {
        spdlog::warn("{}", error.what());
      }
    }
    copied += fresh.add(reports).size();
  }
  return copied;
}

}  // namespace

std::optional<std::string> flaw_in(const Report& report) {
  try {
    unseal(report);
    return std::nullopt;
  } catch (const BadInput& error) {
    return error.what();
  }
}

Inventory inventory_of(const ReportStore& store) {
  Inventory inventory;
  for (const RunId run : store.runs()) inventory.runs[run] = store.holdings(run);
  return inventory;
}

Report read_whole(const ReportStore& store, const ReportKey& key) {
  std::optional<Report> report = store.find(key);
  const std::optional<std::string> flaw = report ? flaw_in(*report) : "it is gone";
  if (flaw) throw DamagedFile("a stored report is damaged: " + describe({key, *flaw}));
  return std::move(*report);
}

void salvage(const Path& file, ReportStore& fresh) {
  const Path damaged = set_aside_place(file);
  if (access(damaged.c_str(), F_OK) != 0) return;
  const std::size_t copied = copy_whole_reports(damaged, fresh);
  spdlog::error("{} was damaged; it is kept as {}, and {} reports were saved from it",
                file.string(), retire_set_aside(file).string(), copied);
}

}  // namespace layercast::inline collector
