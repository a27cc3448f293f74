#include "core/coding/solvers/solver_costs.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "core/base/portable_math.h"
#include "core/coding/rows/repair_rows.h"

namespace layercast::inline coding {
namespace {

// Nanoseconds for one item: a fixed part, and a part for each cache line of it.
struct Price {
  double fixed;
  double per_line;

  double at(double lines) const { return fixed + per_line * lines; }
};

// Fitted by least squares to measured layers, with the GFNI kernel on a 3.7 GHz core.
constexpr double kLayer = 79;
constexpr Price kSourcePacket{0.36, 0.93};  // Found and hashed.
constexpr double kGlobalSystem = 43;
constexpr double kInvertedPacket = 75;
constexpr Price kInverseElement{0, 0.37};  // The lines are those of the matrix's rows.
constexpr Price kGlobalTerm{0.28, 0.176};
constexpr Price kUnslicedExtra{0, 0.15};  // For each term of about the first kUnslicedRows.
constexpr double kUnslicedRows = 12;
// A product of fewer rows takes no less time, since it waits for its inputs.
constexpr double kFewestRows = 1.5;

// Measured with the AVX2 kernel, so that a plan is cheap on a CPU without GFNI too.
constexpr Price kXorPacket{35, 0.3};  // For each lost one: peeling, and storing it.
constexpr Price kXorTerm{0.8, 0.33};
constexpr Price kShortfallTerm{1, 1};
constexpr double kLateShare = 0.85;

// From an earlier fit, on a 3 GHz core. Only codes that the user chooses have them.
constexpr Price kSparseTerm{2.1, 0.65};
constexpr Price kBinaryTerm{0.06, 0.066};
constexpr double kSparseRow = 2;  // Heard, whether it is used or not.
constexpr double kPeeledPacket = 140;

bool is_peeled(double density) { return density < kMaxPeeledDensity; }

// When x / density unknowns are left, a row has about Poisson(x) of them, and the rows with at
// most one have been peeled. Unknowns that are gone besides those were inactivated.
double inactive_packets(double density, double lost, double repairs) {
  constexpr double kStep = 0.5;
  static const auto peeled_share = [] {
    std::array<double, 24> shares{};
    for (std::size_t i = 0; i < shares.size(); ++i) {
      shares[i] = (1 + kStep * i) * portable_exp(-kStep * i);
    }
    return shares;
  }();
  double most = 0;
  for (std::size_t i = 0; i < peeled_share.size(); ++i) {
    most = std::max(most, lost - kStep * i / density - repairs * peeled_share[i]);
  }
  return most;
}

// Of a random binary matrix: the rows that it lacks, about 1 if it is square, and half as much with
// each spare row.
double mean_nullity(double unknowns, double rows) {
  const double lacking = unknowns - rows;
  const double rest = portable_exp(-std::abs(lacking) * std::numbers::ln2);
  return std::max(lacking, 0.0) + rest * (1.4 - 0.4 * rest);
}

struct Work {
  double sparse_terms = 0;
  double dense_terms = 0;
  double inverted = 0;  // The side of the matrix.
};

Work work_for(double density, double source_packets, double lost, double repairs) {
  if (!is_peeled(density)) return {.dense_terms = lost * source_packets, .inverted = lost};
  const double inactive = inactive_packets(density, lost, repairs);
  const double known_terms = 1 + density * (source_packets - lost);
  const double lost_terms = density * std::max(lost - 1, 0.0) * (1 - inactive / (2 * lost));
  return {.sparse_terms = lost * (known_terms + lost_terms),
          .dense_terms = inactive * inactive,
          .inverted = inactive};
}

double verifying_ns(double source_packets, double lines) {
  return kLayer + source_packets * kSourcePacket.at(lines);
}

// Inverting `rows` rows, and a product of those with `columns` packets.
double dense_ns(double rows, double columns, Field field, double lines) {
  if (rows <= 0) return 0;
  const double unsliced = kUnslicedRows / std::max(rows, kUnslicedRows);
  const Price term = field == Field::kBinary ? kBinaryTerm : kGlobalTerm;
  return kGlobalSystem + rows * (kInvertedPacket + rows * kInverseElement.at(rows / kCacheLine)) +
         std::max(rows, kFewestRows) * columns *
             (term.at(lines) + unsliced * kUnslicedExtra.at(lines));
}

DecodeCost xor_cost(std::uint32_t source_packets, double lines, double lost, std::uint32_t weight,
                    double shortfall, double inactive) {
  // Most lost packets get a share of each four inactive unknowns, from a table of their sums.
  const double shares =
      kLateShare * lost * (std::min(inactive, 1.0) * 1.4 + inactive / 4) + 5 * inactive;
  const double terms = (lost - shortfall) * weight + shares;
  const double products = shortfall * (source_packets + inactive);
  return {terms + products, verifying_ns(source_packets, lines) + lost * kXorPacket.at(lines) +
                                terms * kXorTerm.at(lines) + products * kShortfallTerm.at(lines)};
}

}  // namespace

DecodeCost cost_of_verifying(const Hearing& hearing) {
  return {0, verifying_ns(hearing.source_packets, hearing.lines)};
}

DecodeCost cost_of_random_rows(const Hearing& hearing, Field field, double density) {
  const auto [sources, lines, loss, lost, repairs] = hearing;
  const Work work = work_for(density, sources, lost, repairs);
  const double peeling = is_peeled(density) ? repairs * kSparseRow + lost * kPeeledPacket : 0;
  const double columns = is_peeled(density) ? work.inverted : sources;
  return {work.sparse_terms + work.dense_terms, verifying_ns(sources, lines) + peeling +
                                                    work.sparse_terms * kSparseTerm.at(lines) +
                                                    dense_ns(work.inverted, columns, field, lines)};
}

DecodeCost cost_of_xor_rows(const Hearing& hearing, std::uint32_t weight, std::uint32_t globals) {
  const auto [sources, lines, loss, lost, repairs] = hearing;
  const double dense = globals * (1 - loss);
  const double shortfall = std::min({mean_nullity(lost, repairs - dense), lost, dense});
  const double inactive =
      inactive_packets(static_cast<double>(weight) / sources, lost, repairs - dense);
  return xor_cost(sources, lines, lost, weight, shortfall, std::max(inactive, shortfall));
}

}  // namespace layercast::inline coding
