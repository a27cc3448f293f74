#include "results/storage/report_union.h"

#include <algorithm>
#include <iterator>
#include <tuple>

#include "core/base/exhausted.h"
#include "results/format/envelope.h"
#include "results/storage/damaged_files.h"
#include "results/storage/raw_database.h"

namespace layercast::inline results {
namespace {

template <typename Read>
void attempt(ReportUnion::Troubles& troubles, const Read& read) {
  try {
    read();
  } catch (const Exhausted&) {
    throw;
  } catch (const MachineFailure& failure) {
    troubles.insert(failure.what());
  }
}

}  // namespace

ReportUnion::ReportUnion(const RunDirectory& run, Troubles& troubles) : run_(run.settings().id) {
  for (const Path& file : run.report_files()) {
    attempt(troubles, [&] {
      const ReportStore& store = stores_.emplace_back(file, ReportStore::Access::kReadOnly);
      files_.push_back(file);
      std::error_code unknown;
      is_partial_.push_back(exists(set_aside_place(file), unknown));
      for (const auto& [writer, held] : store.holdings(run_)) holdings_[writer].add(held);
      check_log(file);
      store.verify_lists();
      if (!is_partial_.back()) may_lack_any_ = false;
    });
  }
}

ReportUnion::Segment ReportUnion::of_segment(std::uint32_t segment, Troubles& troubles) const {
  Segment found{.is_mislisted = true};
  for (std::size_t index = 0; index < stores_.size(); ++index) {
    attempt(troubles, [&] {
      ReportStore::Segment part = stores_[index].checked_segment(run_, segment);
      std::ranges::move(part.reports, std::back_inserter(found.reports));
      if (!part.as_listed) {
        throw DamagedFile(files_[index].string() + " is damaged: its reports and its lists differ");
      }
      if (!is_partial_[index]) found.is_mislisted = false;
    });
  }
  std::vector<Report>& reports = found.reports;
  std::ranges::sort(reports, {}, [](const Report& one) { return std::tie(one.key, one.bytes); });
  reports.erase(std::unique(reports.begin(), reports.end()), reports.end());

  std::vector<ReportKey> whole;
  for (const Report& report : reports) {
    if (is_whole(report)) whole.push_back(report.key);
  }
  for (const ReportKey& key : keys_under(segment, run_, holdings_, whole.size() + 1)) {
    if (!std::ranges::binary_search(whole, key)) found.lost.insert(key.host);
  }
  return found;
}

}  // namespace layercast::inline results
