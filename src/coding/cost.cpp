#include "coding/cost.h"

#include <algorithm>
#include <array>

#include "base/portable_math.h"
#include "coding/repair_rows.h"
#include "field/packet_buffer.h"

namespace layercast {
namespace {

// Nanoseconds for one item: a fixed part, and a part for each cache line of it.
struct Price {
  double fixed;
  double per_line;

  double at(double lines) const { return fixed + per_line * lines; }
};

constexpr Price kSourcePacket{2.0, 1.1};  // Found and hashed.
constexpr double kRepairPacket = 4.0;     // Found.
constexpr Price kDenseTerm{0.1, 0.36};
constexpr Price kBinaryTerm{0.3, 0.2};
constexpr Price kSparseTerm{2.5, 0.6};
constexpr Price kPeeledPacket{100, 1.0};
constexpr Price kInverseElement{1.5, 0.8};  // The lines are those of the matrix's rows.

bool is_peeled(const LayerCode& code) { return code.density < kMaxPeeledDensity; }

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

struct Work {
  double sparse_terms = 0;
  double dense_terms = 0;
  double inverted = 0;  // The side of the matrix.
};

Work work_for(const LayerCode& code, double source_packets, double lost, double repairs) {
  if (!is_peeled(code)) return {.dense_terms = lost * source_packets, .inverted = lost};
  const double inactive = inactive_packets(code.density, lost, repairs);
  const double known_terms = 1 + code.density * (source_packets - lost);
  const double lost_terms = code.density * std::max(lost - 1, 0.0) * (1 - inactive / (2 * lost));
  return {.sparse_terms = lost * (known_terms + lost_terms),
          .dense_terms = inactive * inactive,
          .inverted = inactive};
}

}  // namespace

double multiply_adds(const LayerCode& code, std::uint32_t source_packets, double lost,
                     double repairs) {
  if (lost <= 0 || repairs < lost) return 0;
  const Work work = work_for(code, source_packets, lost, repairs);
  return work.sparse_terms + work.dense_terms;
}

double decode_ns(const LayerCode& code, std::uint32_t source_packets, double lost, double repairs,
                 std::uint32_t packet_bytes) {
  if (repairs < lost) return 0;
  const double lines = lines_of(packet_bytes);
  const double verifying = source_packets * kSourcePacket.at(lines);
  if (lost <= 0) return verifying;

  const Work work = work_for(code, source_packets, lost, repairs);
  const Price dense_term = code.field == Field::kBinary ? kBinaryTerm : kDenseTerm;
  const double matrix_lines = 1 + work.inverted / kCacheLine;
  return verifying + repairs * kRepairPacket + work.sparse_terms * kSparseTerm.at(lines) +
         (is_peeled(code) ? lost * kPeeledPacket.at(lines) : 0) +
         work.dense_terms * dense_term.at(lines) +
         work.inverted * work.inverted * kInverseElement.at(matrix_lines);
}

}  // namespace layercast
