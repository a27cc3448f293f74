#include "core/planner/probability/likely_rank.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "core/base/bytes.h"
#include "core/base/random.h"
#include "core/field/gf256.h"
#include "core/field/kernel.h"

namespace layercast::inline planner {
namespace {

constexpr double kTightBelow = 0.03;

class RandomMatrix {
 public:
  RandomMatrix(const RandomCode& code, std::uint32_t unknowns, std::uint32_t rows)
      : code_(code),
        unknowns_(unknowns),
        rows_(rows),
        lines_(divide_up(unknowns, kCacheLine)),
        cells_(rows * lines_ * kCacheLine),
        random_(Stream::kPlanCertificate, {unknowns, rows}) {}

  // Draws it anew. Returns how many rows from the top have full rank, or more than it has.
  std::uint32_t rows_needed() {
    std::vector<PacketOut> unused = draw();
    std::vector<PacketOut> meeting;
    const std::uint8_t* last_pivot = cells_.data();
    for (std::uint32_t column = 0; column < unknowns_; ++column) {
      meeting.clear();
      std::ranges::copy_if(unused, std::back_inserter(meeting),
                           [&](PacketOut row) { return row[column] != 0; });
      if (meeting.empty()) return rows_ + 1;
      // The topmost row changes only rows below it, so every top part keeps its rank.
      const PacketOut pivot = meeting.front();
      const Term itself{pivot, 1};
      kernel_.combine(pivot, {&itself, 1}, gf256::inverse(pivot[column]), lines_);
      kernel_.eliminate(std::span(meeting).subspan(1), column, pivot, lines_);
      std::erase(unused, pivot);
      last_pivot = std::max<const std::uint8_t*>(last_pivot, pivot);
    }
    return (last_pivot - cells_.data()) / (lines_ * kCacheLine) + 1;
  }

 private:
  std::vector<PacketOut> draw() {
    const std::uint32_t units = static_cast<std::uint32_t>(code_.field) - 1;
    std::vector<PacketOut> rows;
    for (std::size_t row = 0; row < rows_; ++row) {
      rows.push_back(&cells_[row * lines_ * kCacheLine]);
      std::generate_n(rows.back(), unknowns_, [&] {
        return random_.uniform() < code_.density ? 1 + random_.below(units) : 0;
      });
    }
    return rows;
  }

  const Kernel& kernel_ = *usable_kernels().front();
  RandomCode code_;
  std::uint32_t unknowns_;
  std::uint32_t rows_;
  std::size_t lines_;
  AlignedBytes cells_;
  Random random_;
};

}  // namespace

LikelyRankOdds& LikelyRankOdds::of(const RandomCode& code) {
  thread_local std::map<std::tuple<Field, double, bool>, LikelyRankOdds> by_code;
  return by_code.try_emplace({code.field, code.density, code.copies == 0}, code).first->second;
}

double LikelyRankOdds::failure(std::uint32_t unknowns, std::uint32_t rows) {
  const double bound = bound_.failure(unknowns, rows);
  if (bound < kTightBelow || rows < unknowns || code_.density == 1) return bound;
  if (unknowns >= known_.size()) known_.resize(unknowns + 1);
  std::vector<double>& known = known_[unknowns];
  if (known.empty()) known = try_matrices(unknowns);
  return rows - unknowns < known.size() ? known[rows - unknowns] : bound;
}

std::vector<double> LikelyRankOdds::try_matrices(std::uint32_t unknowns) const {
  // A systematic code's errors average out over many numbers of unknowns. A plain one has just one.
  const std::uint64_t cells_in_all = code_.copies == 0 ? 20'000'000 : 1'000'000;
  constexpr std::uint64_t kFewestTries = 50;
  constexpr std::uint64_t kMostTries = 20'000;
  const std::uint64_t most_rows = cells_in_all / kFewestTries / unknowns;
  std::uint32_t rows = unknowns;
  while (rows <= most_rows && bound_.failure(unknowns, rows + 1) >= kTightBelow) ++rows;
  if (rows > most_rows) return {bound_.failure(unknowns, unknowns)};

  const std::uint64_t tries = std::min(cells_in_all / unknowns / rows, kMostTries);
  std::vector<double> failures(rows - unknowns + 1);
  RandomMatrix matrix(code_, unknowns, rows);
  for (std::uint64_t attempt = 0; attempt < tries; ++attempt) {
    const std::uint32_t spare_needed = matrix.rows_needed() - unknowns;
    for (std::uint32_t spare = 0; spare < spare_needed; ++spare) ++failures[spare];
  }
  for (double& failure : failures) failure /= static_cast<double>(tries);
  return failures;
}

}  // namespace layercast::inline planner
