#include "results/export/export.h"

#include <fmt/format.h>

#include "core/scenario/wording.h"
#include "results/export/csv.h"
#include "results/outcomes/outcome_reader.h"

namespace layercast::inline results {
namespace {

constexpr std::size_t kBlockBytes = std::size_t{1} << 16;

// A long run has hundreds of millions of rows, but few different ends of rows: all from the group
// on. Neighbours mostly have the same, so it is made anew only when the outcome changes.
class RowEnd {
 public:
  explicit RowEnd(const Group& group) : group_(fmt::format(",{},", csv_text(group.name))) {}

  std::string_view of(Outcome outcome) {
    if (text_.empty() || outcome != outcome_) {
      outcome_ = outcome;
      text_.assign(group_).append(std::to_string(outcome.layer)).append(",");
      text_.append(name_of(outcome.cause)).append(",").append(name_of(outcome.absent)).append("\n");
    }
    return text_;
  }

 private:
  std::string group_;
  Outcome outcome_;
  std::string text_;
};

void refuse_damage(const Damage& damage, std::uint64_t unreported) {
  if (damage.unreadable_stores.empty() && damage.refused_reports == 0) return;
  throw BadInput(fmt::format(
      "there is no row for {}: {}", counted(unreported, "outcome"),
      damage.unreadable_stores.empty() ? damage.first_refusal : *damage.unreadable_stores.begin()));
}

}  // namespace

std::uint64_t export_outcomes(const RunDirectory& run,
                              const std::function<void(std::string_view text)>& write) {
  const Scenario& scenario = run.settings().scenario;
  OutcomeReader reader(run);
  std::vector<RowEnd> row_ends(scenario.groups.begin(), scenario.groups.end());
  std::string block = "segment,phone,group,layer,cause,absent\n";
  std::uint64_t unreported = 0;

  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const SegmentOutcomes outcomes = reader.read(segment);
    const std::string row_start = std::to_string(segment) + ",";
    for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
      const Group& group = scenario.groups[index];
      for (std::uint32_t phone = group.first_phone; phone < group.first_phone + group.phones;
           ++phone) {
        const std::optional<Outcome> outcome = outcomes.of_phone(phone);
        if (!outcome) {
          ++unreported;
          continue;
        }
        const fmt::format_int number(phone);
        block.append(row_start).append(number.data(), number.size());
        block.append(row_ends[index].of(*outcome));
        if (block.size() < kBlockBytes) continue;
        write(block);
        block.clear();
      }
    }
  }
  const bool has_rows = unreported < std::uint64_t{scenario.phones()} * scenario.segments;
  if (has_rows) write(block);
  if (unreported > 0) refuse_damage(reader.damage(), unreported);
  if (!has_rows) throw BadInput(run.path().string() + " holds no outcomes");
  return unreported;
}

}  // namespace layercast::inline results
