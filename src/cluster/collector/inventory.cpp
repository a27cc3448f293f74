#include "cluster/collector/inventory.h"

#include <algorithm>

#include "core/base/bytes.h"

namespace layercast::inline collector {
namespace {

std::vector<std::uint32_t> earliest_of(const RangeSet& segments, std::size_t count) {
  std::vector<std::uint32_t> chosen;
  if (count > 0 && segments.contains(kIncarnationRecord)) chosen.push_back(kIncarnationRecord);
  for (const Range range : segments.ranges()) {
    const std::uint64_t end = std::min<std::uint64_t>(range.end, kIncarnationRecord);
    for (std::uint64_t segment = range.begin; segment < end && chosen.size() < count; ++segment) {
      chosen.push_back(segment);
    }
  }
  return chosen;
}

}  // namespace

bool Inventory::contains(const ReportKey& key) const {
  const auto run = runs.find(key.run);
  if (run == runs.end()) return false;
  const auto writer = run->second.find({key.host, key.incarnation});
  return writer != run->second.end() && writer->second.contains(key.segment);
}

bool Inventory::empty() const {
  return std::ranges::all_of(runs, [](const auto& run) { return run.second.empty(); });
}

void Inventory::add(const ReportKey& key) {
  runs[key.run][{key.host, key.incarnation}].add(Range::only(key.segment));
}

void Inventory::add(const Inventory& other) {
  for (const auto& [run, holdings] : other.runs) {
    for (const auto& [writer, segments] : holdings) runs[run][writer].add(segments);
  }
}

void Inventory::remove(const ReportKey& key) {
  if (!contains(key)) return;
  Holdings& holdings = runs[key.run];
  const auto writer = holdings.find({key.host, key.incarnation});
  writer->second.remove(Range::only(key.segment));
  if (writer->second.empty()) holdings.erase(writer);
}

void Inventory::update(const Inventory& newer) {
  for (const auto& [run, holdings] : newer.runs) runs[run] = holdings;
}

Inventory Inventory::without(const Inventory& other) const {
  Inventory rest = lacked_by(other);
  for (const auto& [run, holdings] : runs) {
    if (!other.runs.contains(run)) rest.runs[run] = holdings;
  }
  return rest;
}

Inventory Inventory::lacked_by(const Inventory& other) const {
  Inventory lacked;
  for (const auto& [run, others] : other.runs) {
    const auto own = runs.find(run);
    if (own == runs.end()) continue;
    for (const auto& [writer, segments] : own->second) {
      const auto found = others.find(writer);
      if (found != others.end() && found->second == segments) continue;
      RangeSet rest = found == others.end() ? segments : segments.without(found->second);
      if (!rest.empty()) lacked.runs[run][writer] = std::move(rest);
    }
  }
  return lacked;
}

Holdings Inventory::of_run(RunId run, std::optional<std::uint32_t> host) const {
  const auto found = runs.find(run);
  if (found == runs.end()) return {};
  const Holdings& all = found->second;
  if (!host) return all;
  Holdings some(all.lower_bound({*host, 0}), all.upper_bound({*host, ~IncarnationId{0}}));
  some.insert(all.lower_bound({kFirstTowerWriter, 0}), all.end());
  return some;
}

std::vector<ReportKey> Inventory::earliest(std::size_t count) const {
  std::vector<ReportKey> keys;
  for (const auto& [run, holdings] : runs) {
    for (const auto& [writer, segments] : holdings) {
      const std::size_t share = std::min(divide_up(count, holdings.size()), count - keys.size());
      for (const std::uint32_t segment : earliest_of(segments, share)) {
        keys.push_back({run, writer.first, writer.second, segment});
      }
    }
  }
  return keys;
}

}  // namespace layercast::inline collector
