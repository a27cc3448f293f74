#include "core/planner/segment/grades.h"

#include <algorithm>
#include <utility>

#include "core/planner/segment/cost.h"

namespace layercast::inline planner {
namespace {

// Terms count as if every source were lost, and a usual phone loses a seventh. A product takes as
// long as two terms.
constexpr double kPerProduct = 14;

// One layer in one grade, as means over the run.
struct Option {
  double terms = 0;
  // To each binding promise's failure, and then to the bitrate missed.
  std::vector<double> added;
};
using Options = std::array<Option, kLightestGrade + 1>;

std::vector<Options> options_in(const PlannedRun& run, std::size_t kinds) {
  const Policy& policy = run.policy();
  std::vector<Options> options(policy.problem().layers());
  for (Options& its : options) its.fill({.added = std::vector<double>(kinds)});
  for (std::size_t index = 0; index < run.classes().size(); ++index) {
    const SizeClass& one = run.classes()[index];
    const Split& split = run.split(index);
    SegmentCost cost(policy, one.sizes);
    double all_sources = 0;
    for (std::size_t layer = 0; layer < options.size(); ++layer) {
      cost.set(layer, split.modes[layer], split.packets[layer]);
      all_sources += policy.problem().source_packets(one.sizes, layer, split.modes[layer]);
    }
    for (std::size_t layer = 0; layer < options.size(); ++layer) {
      const LayerSize size{policy.problem().source_packets(one.sizes, layer, split.modes[layer]),
                           split.packets[layer]};
      if (size.source_packets == 0 || size.packets < size.source_packets) continue;
      std::array<std::vector<double>, kLawSpare + 1> needing;
      for (std::uint32_t more = needing.size(); more-- > 0;) {
        cost.set(layer, split.modes[layer], size.packets, more);
        cost.total();
        (needing[more] = cost.failures()).push_back(cost.missed());
      }
      for (std::uint8_t grade = 0; grade <= kLightestGrade; ++grade) {
        const LayerCode its = code_in_grade(size, grade);
        const auto* const code = std::get_if<ShuffledCode>(&its);
        Option& option = options[layer][grade];
        option.terms += one.share * size.source_packets *
                        (code != nullptr ? code->weight : size.source_packets);
        // A phone takes a dense row for each one heard beyond its spare packets. The bitrate that
        // is missed for want of those tells how many phones do, as a share of all the sources.
        const std::uint32_t dense =
            code != nullptr ? code->globals * size.source_packets / size.packets : 0;
        for (std::uint32_t more = 1; more <= std::min(dense, kLawSpare); ++more) {
          option.terms +=
              one.share * kPerProduct * all_sources * (needing[more].back() - needing[0].back());
        }
        for (std::uint32_t spare = 0; code != nullptr && spare < kLawSpare; ++spare) {
          const double chance = one.share * code->failure(size.source_packets, spare);
          for (std::size_t kind = 0; kind < kinds; ++kind)
            option.added[kind] += chance * (needing[spare + 1][kind] - needing[spare][kind]);
        }
      }
    }
  }
  return options;
}

}  // namespace

LayerCode code_in_grade(LayerSize size, std::uint8_t grade) {
  constexpr double kLittleWaste = 0.03;
  for (; grade > 0; ++grade) {
    if (const auto code = ShuffledCode::of(size, waste_of(grade))) return *code;
    if (waste_of(grade) > kLittleWaste) break;
  }
  return {};
}

Grades lighter_grades(const PlannedRun& run, Grades grades, Room room) {
  // A rise below this is the tables' rounding.
  constexpr double kNothing = 1e-7;
  std::vector<double> left = std::move(room.failures);
  left.push_back(room.missed);
  const std::vector<Options> options = options_in(run, left.size());
  const auto take = [&](const Option& from, const Option& to) {
    for (std::size_t kind = 0; kind < left.size(); ++kind)
      left[kind] = std::max(left[kind] - to.added[kind] + from.added[kind], kNothing);
  };
  const Grades& before = run.policy().codes.of(run.classes().front().sizes);
  for (std::size_t layer = 0; layer < options.size(); ++layer)
    take(options[layer][before[layer]], options[layer][grades[layer]]);
  for (;;) {
    double best = 0;
    std::pair<std::size_t, std::uint8_t> step;
    for (std::size_t layer = 0; layer < options.size(); ++layer) {
      const Option& now = options[layer][grades[layer]];
      for (int grade = grades[layer] + 1; grades[layer] > 0 && grade <= kLightestGrade; ++grade) {
        const Option& then = options[layer][grade];
        double share = kNothing;
        for (std::size_t kind = 0; kind < left.size(); ++kind)
          share = std::max(share, (then.added[kind] - now.added[kind]) / left[kind]);
        if (share > 1 || now.terms - then.terms <= best * share) continue;
        best = (now.terms - then.terms) / share;
        step = {layer, grade};
      }
    }
    if (best == 0) return grades;
    const auto [layer, grade] = step;
    take(options[layer][std::exchange(grades[layer], grade)], options[layer][grade]);
  }
}

}  // namespace layercast::inline planner
