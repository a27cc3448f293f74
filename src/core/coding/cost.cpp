#include "core/coding/cost.h"

#include <algorithm>
#include <array>

#include "core/base/portable_math.h"
#include "core/coding/rows/repair_rows.h"
#include "core/field/packet_buffer.h"

namespace layercast::inline coding {
namespace {

// Nanoseconds for one item: a fixed part, and a part for each cache line of it.
struct Price {
  double fixed;
  double per_line;

  double at(double lines) const { return fixed + per_line * lines; }
};

// Fitted by least squares to measured layers.
constexpr Price kSourcePacket{2.9, 1.06};  // Found and hashed.
constexpr Price kSparseTerm{2.1, 0.65};
constexpr Price kDenseTerm{0.06, 0.185};
constexpr Price kBinaryTerm{0.06, 0.066};
constexpr Price kUnslicedExtra{0, 0.25};     // For each term of about the first kUnslicedRows.
constexpr Price kInverseElement{0.3, 0.62};  // The lines are those of the matrix's rows.
constexpr Price kLocalTerm{0.6, 0.32};
constexpr double kLostPacket = 12;
constexpr double kDamagedGroup = 40;
constexpr double kUnslicedRows = 12;
constexpr double kSparseRow = 2;  // Heard, whether it is used or not.
constexpr double kPeeledPacket = 140;
constexpr double kInvertedPacket = 100;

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

double dense_ns(const Work& work, Field field, double lines) {
  const double side = work.inverted;
  const double unsliced = kUnslicedRows / std::max(side, kUnslicedRows);
  const Price term = field == Field::kBinary ? kBinaryTerm : kDenseTerm;
  return work.dense_terms * (term.at(lines) + unsliced * kUnslicedExtra.at(lines)) +
         side * (kInvertedPacket + side * kInverseElement.at(side / kCacheLine));
}

}  // namespace

DecodeCost group_cost(std::uint32_t size, std::uint32_t lost, std::uint32_t shortfall,
                      std::uint32_t packet_bytes) {
  const double covered = lost - shortfall;
  if (size == 1 || covered == 0) return {0, lost * kLostPacket};
  const double terms = covered * (size + shortfall);
  return {terms,
          kDamagedGroup + lost * kLostPacket + terms * kLocalTerm.at(lines_of(packet_bytes))};
}

DecodeCost layer_cost(std::uint32_t source_packets, std::uint32_t shortfall,
                      std::uint32_t packet_bytes) {
  const double terms = static_cast<double>(shortfall) * source_packets;
  return {terms, decode_ns({}, source_packets, shortfall, shortfall, packet_bytes)};
}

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
  const double peeling = is_peeled(code) ? repairs * kSparseRow + lost * kPeeledPacket : 0;
  return verifying + peeling + work.sparse_terms * kSparseTerm.at(lines) +
         dense_ns(work, code.field, lines);
}

}  // namespace layercast::inline coding
