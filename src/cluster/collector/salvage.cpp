#include "cluster/collector/salvage.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "cluster/collector/messages.h"
#include "core/base/error.h"
#include "results/format/envelope.h"
#include "results/storage/damaged_files.h"

namespace layercast::inline collector {
namespace {

constexpr std::size_t kBytesPerCommit = std::size_t{4} << 20;

std::size_t copy_whole_reports(const Path& damaged, ReportStore& fresh) {
  std::vector<Report> reports;
  std::size_t bytes = 0;
  std::size_t copied = 0;
  const auto commit = [&] {
    copied += std::ranges::count(fresh.add(std::exchange(reports, {})), Stored::kNew);
    bytes = 0;
  };
  scavenge_reports(damaged, [&](Report report) {
    refuse_if_newer(report);
    if (!flaw_in(report)) bytes += reports.emplace_back(std::move(report)).bytes.size();
    if (bytes >= kBytesPerCommit) commit();
  });
  commit();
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
