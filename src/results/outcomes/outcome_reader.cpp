#include "results/outcomes/outcome_reader.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <tuple>

#include "core/base/error.h"

namespace layercast::inline results {

template <typename Read>
void OutcomeReader::attempt(const Read& read) {
  try {
    read();
  } catch (const MachineFailure& failure) {
    damage_.unreadable_stores.insert(failure.what());
  }
}

// In the order of their keys.
template <typename Content>
std::vector<Content> OutcomeReader::contents_of(std::uint32_t segment) {
  const std::vector<Report> reports = distinct_reports(segment);
  std::vector<Content> contents;
  contents.reserve(reports.size());
  for (const Report& report : reports) {
    try {
      contents.push_back(std::get<Content>(unseal(report)));
    } catch (const BadInput& refusal) {
      refuse(refusal.what());
    }
  }
  return contents;
}

OutcomeReader::OutcomeReader(const RunDirectory& run) : settings_(run.settings()) {
  Holdings holdings;
  for (const Path& file : run.report_files()) {
    attempt([&] {
      const ReportStore& store = stores_.emplace_back(file, ReportStore::Access::kReadOnly);
      for (const auto& [writer, held] : store.holdings(settings_.id)) holdings[writer].add(held);
    });
  }
  gaps_ = find_gaps(settings_, holdings, contents_of<Incarnation>(kIncarnationRecord));

  RangeSet reported;
  for (const auto& [writer, held] : holdings) reported.add(held);
  reported = reported.shared_with(RangeSet({0, settings_.scenario.segments}));
  if (!reported.empty()) segments_reported_ = reported.ranges().back().end;
}

SegmentOutcomes OutcomeReader::read(std::uint32_t segment) {
  std::vector<Batch> batches = contents_of<Batch>(segment);
  std::erase_if(batches, [&](const Batch& batch) {
    if (fits(batch, settings_)) return false;
    refuse("a batch does not fit the run's hosts, phones, layers or slots");
    return true;
  });
  const auto writer = [](const Batch& batch) { return std::pair(batch.host, batch.incarnation); };
  if (std::ranges::adjacent_find(batches, {}, writer) != batches.end()) {
    damage_.conflicting_segments.add(Range::only(segment));
  }
  const std::vector<Batch> later =
      needs_later_batches(batches) ? batches_well_after(segment) : std::vector<Batch>();
  return merge(settings_, segment, std::move(batches), gaps_, later);
}

// Those of a few segments, up to the last that still lists this one's outages: an incarnation may
// end before that one. Their damage is counted when each is read for its own sake.
std::vector<Batch> OutcomeReader::batches_well_after(std::uint32_t segment) {
  constexpr std::uint32_t kLooks = 10;
  const auto reach = static_cast<std::uint32_t>(kLongestRecovery / settings_.scenario.start_of(1));
  std::set<std::uint32_t> looks;
  for (std::uint32_t look = 1; look <= kLooks; ++look) {
    looks.insert(std::min(segment + std::max(reach * look / kLooks, 1U), segments_reported_ - 1));
  }
  const Damage before = damage_;
  std::vector<Batch> batches;
  for (const std::uint32_t later : looks) {
    std::ranges::move(contents_of<Batch>(later), std::back_inserter(batches));
  }
  damage_ = before;
  return batches;
}

std::vector<Report> OutcomeReader::distinct_reports(std::uint32_t segment) {
  std::vector<Report> reports;
  for (const ReportStore& store : stores_) {
    attempt([&] {
      std::ranges::move(store.of_segment(settings_.id, segment), std::back_inserter(reports));
    });
  }
  std::ranges::sort(reports, {}, [](const Report& one) { return std::tie(one.key, one.bytes); });
  reports.erase(std::unique(reports.begin(), reports.end()), reports.end());
  return reports;
}

void OutcomeReader::refuse(const std::string& why) {
  if (damage_.refused_reports++ == 0) damage_.first_refusal = why;
}

}  // namespace layercast::inline results
