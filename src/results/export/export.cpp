#include "results/export/export.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "core/scenario/moves.h"
#include "core/scenario/wording.h"
#include "results/export/csv.h"
#include "results/format/host_name.h"
#include "results/format/outcome_code.h"
#include "results/outcomes/read_ahead.h"

namespace layercast::inline results {
namespace {

constexpr std::size_t kBlockBytes = std::size_t{1} << 16;

// A long run has hundreds of millions of rows, but few different ends of rows: all from the group
// on. Each is made once.
class RowEnds {
 public:
  explicit RowEnds(const Group& group) : group_(csv_text(group.name)) {}

  const std::string& of(Outcome outcome) {
    std::vector<std::string>& texts = texts_[static_cast<std::size_t>(outcome.absent)];
    if (texts.empty()) texts.resize(kOutcomeCodes);
    std::string& text = texts[code_of(outcome)];
    if (text.empty()) {
      text = fmt::format(",{},{},{},{}\n", group_, outcome.layer, name_of(outcome.cause),
                         name_of(outcome.absent));
    }
    return text;
  }

 private:
  std::string group_;
  std::array<std::vector<std::string>, kAbsences> texts_;
};

// Hands on rows in blocks, the heading before the first.
class RowWriter {
 public:
  RowWriter(const std::function<void(std::string_view text)>& write, ExportDetail detail)
      : write_(write), block_(2 * kBlockBytes) {
    constexpr std::string_view kHeading = "segment,phone,group,layer,cause,absent\n";
    end_ = std::ranges::copy(kHeading, block_.data()).out;
    if (detail >= ExportDetail::kHosts) add_column("host");
    if (detail == ExportDetail::kAllReports) add_column("counted");
  }

  void start_segment(std::uint32_t segment) {
    start_size_ = fmt::format_to(start_.data(), "{},", segment) - start_.data();
  }

  // A row is far shorter than a block, since a group's name is.
  void add(std::uint32_t phone, const std::string& row_end) {
    has_any_ = true;
    if (end_ > &block_[kBlockBytes]) flush();
    char* out = end_;
    std::ranges::copy(start_, out);  // A copy of a fixed size is much the faster.
    out = std::to_chars(out + start_size_, &block_.back(), phone).ptr;
    end_ = std::ranges::copy(row_end, out).out;
  }

  // To the last row.
  void add_column(std::string_view text) {
    end_[-1] = ',';
    end_ = std::ranges::copy(text, end_).out;
    *end_++ = '\n';
  }

  bool has_any() const { return has_any_; }
  void flush() { write_({block_.data(), std::exchange(end_, block_.data())}); }

 private:
  const std::function<void(std::string_view text)>& write_;
  std::vector<char> block_;
  char* end_;
  std::array<char, 16> start_{};
  std::size_t start_size_ = 0;
  bool has_any_ = false;
};

struct UncountedReport {
  std::uint32_t phone = 0;
  std::uint32_t host = 0;
  Outcome outcome;
};

// In the order of the phones.
std::vector<UncountedReport> uncounted_in(std::span<const Batch> batches,
                                          const SegmentOutcomes& outcomes,
                                          const PhoneAssignment& assignment) {
  std::vector<UncountedReport> reports;
  for (const Batch& batch : batches) {
    for (std::uint32_t seat = 0; seat < batch.outcomes.size(); ++seat) {
      if (outcomes.hosts[batch.host].counted.of(seat) == BatchId::of(batch)) continue;
      reports.push_back({assignment.phone_at(batch.host, seat), batch.host, batch.outcomes[seat]});
    }
    for (const Guests& guests : batch.guests) {
      guests.for_each(assignment.seats(guests.home), [&](std::uint32_t seat, Outcome outcome,
                                                         bool /*has_crashed*/) {
        if (outcomes.hosts[guests.home].counted.of(seat) == BatchId::of(batch)) return;
        reports.push_back({assignment.phone_at(guests.home, seat), batch.host, outcome});
      });
    }
  }
  std::ranges::stable_sort(reports, {}, &UncountedReport::phone);
  return reports;
}

void refuse_damage(const Damage& damage, std::uint64_t unreported) {
  if (damage.unreadable_stores.empty() && damage.refused_reports == 0) return;
  throw BadInput(fmt::format(
      "there is no row for {}: {}", counted(unreported, "outcome"),
      damage.unreadable_stores.empty() ? damage.first_refusal : *damage.unreadable_stores.begin()));
}

}  // namespace

std::uint64_t export_outcomes(const RunDirectory& run,
                              const std::function<void(std::string_view text)>& write,
                              ExportDetail detail) {
  const Scenario& scenario = run.settings().scenario;
  ReadAhead reader(run, Extent::kWholeRun);
  std::vector<RowEnds> row_ends(scenario.groups.begin(), scenario.groups.end());
  const PhoneAssignment assignment = run.settings().assignment();
  std::vector<std::string> host_names(assignment.hosts);
  for (std::uint32_t host = 0; host < assignment.hosts && !run.settings().simulated; ++host) {
    host_names[host] = host_name(host);
  }
  const Itinerary itinerary(scenario);
  RowWriter rows(write, detail);
  std::optional<OutcomeReader> stores;
  if (detail == ExportDetail::kAllReports) stores.emplace(run);
  std::uint64_t unreported = 0;

  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const SegmentOutcomes outcomes = reader.next();
    std::vector<UncountedReport> uncounted;
    if (stores) uncounted = uncounted_in(stores->batches_of(segment), outcomes, assignment);
    auto other = uncounted.begin();
    rows.start_segment(segment);
    for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
      const Group& group = scenario.groups[index];
      for (std::uint32_t phone = group.first_phone; phone < group.first_phone + group.phones;
           ++phone) {
        const auto add_row = [&](Outcome outcome, std::uint32_t host, std::string_view counts) {
          rows.add(phone, row_ends[itinerary.group_at(index, phone, segment)].of(outcome));
          if (detail >= ExportDetail::kHosts) {
            rows.add_column(host < host_names.size() ? std::string_view(host_names[host])
                                                     : std::string_view(host_name(host)));
          }
          if (stores) rows.add_column(counts);
        };
        const HostSeat place = assignment.seat_of(phone);
        if (const std::optional<Outcome> outcome = outcomes.at(place)) {
          add_row(*outcome, outcomes.player_of(place), "yes");
        } else {
          ++unreported;
        }
        for (; other != uncounted.end() && other->phone == phone; ++other) {
          add_row(other->outcome, other->host, "no");
        }
      }
    }
  }
  const bool has_rows = rows.has_any();
  if (has_rows) rows.flush();
  if (unreported > 0) refuse_damage(reader.damage(), unreported);
  if (!has_rows) throw BadInput(run.path().string() + " holds no outcomes");
  return unreported;
}

}  // namespace layercast::inline results
