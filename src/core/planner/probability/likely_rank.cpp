#include "core/planner/probability/likely_rank.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <vector>

#include "core/base/random.h"
#include "core/coding/solvers/inverter.h"
#include "core/planner/probability/rank.h"

namespace layercast::inline planner {
namespace {

constexpr double kTightBelow = 0.03;

// By the rows to spare.
std::vector<double> try_matrices(const LayerCode& code, std::uint32_t unknowns) {
  // A systematic code's errors average out over many numbers of unknowns. A plain one has just one.
  const std::uint64_t cells_in_all = code.copies == 0 ? 20'000'000 : 1'000'000;
  constexpr std::uint64_t kFewestTries = 50;
  constexpr std::uint64_t kMostTries = 20'000;
  RankOdds& bound = RankOdds::of(code);
  const std::uint64_t most_rows = cells_in_all / kFewestTries / unknowns;
  std::uint32_t rows = unknowns;
  while (rows <= most_rows && bound.failure(unknowns, rows + 1) >= kTightBelow) ++rows;
  if (rows > most_rows) return {bound.failure(unknowns, unknowns)};

  const std::uint64_t tries = std::min(cells_in_all / unknowns / rows, kMostTries);
  const std::uint32_t units = static_cast<std::uint32_t>(code.field) - 1;
  std::vector<double> failures(rows - unknowns + 1);
  Random random(Stream::kPlanCertificate, {unknowns, rows});
  Inverter system(*usable_kernels().front());
  for (std::uint64_t attempt = 0; attempt < tries; ++attempt) {
    system.reset(unknowns);
    for (std::uint32_t row = 1; row <= rows && !system.complete(); ++row) {
      std::generate_n(system.equation(), unknowns, [&] {
        return random.uniform() < code.density ? 1 + random.below(units) : 0;
      });
      system.add(row);
      if (row >= unknowns && !system.complete()) ++failures[row - unknowns];
    }
  }
  for (double& failure : failures) failure /= static_cast<double>(tries);
  return failures;
}

}  // namespace

double likely_failure(const LayerCode& code, std::uint32_t unknowns, std::uint32_t rows) {
  const double bound = RankOdds::of(code).failure(unknowns, rows);
  if (bound < kTightBelow || rows < unknowns) return bound;
  thread_local std::map<std::tuple<Field, double, bool, std::uint32_t>, std::vector<double>> tried;
  std::vector<double>& known = tried[{code.field, code.density, code.copies == 0, unknowns}];
  if (known.empty()) known = try_matrices(code, unknowns);
  return rows - unknowns < known.size() ? known[rows - unknowns] : bound;
}

}  // namespace layercast::inline planner
