#include "core/coding/codes/random_code.h"

#include <algorithm>
#include <cmath>

#include "core/coding/solvers/solver_costs.h"
#include "core/coding/solvers/solvers.h"

namespace layercast::inline coding {

bool RandomRows::has(PacketRole role, std::uint32_t sources) const {
  return role.kind == PacketKind::kGlobal ||
         (role.kind == PacketKind::kSource && role.index < sources);
}

void RandomRows::draw(std::uint32_t seed, PacketRole role, ByteSpan row) const {
  coefficients(seed).draw(role.index, row);
}

void RandomRows::solve(Solvers& solvers, RepairRows& rows) const {
  solvers.context.field = field;
  const Coefficients drawn = coefficients(rows.parameters().seed);
  if (rows.suits_peeling(drawn)) {
    solvers.sparse.decode(rows.sparse(drawn, solvers.context.allowed));
  } else {
    solvers.dense.decode(rows);
  }
}

bool RandomCode::fits(LayerSize /*size*/) const {
  return (field == Field::kBinary || field == Field::kBytes) && density > 0 && density <= 1;
}

PacketRole RandomCode::role_of(LayerSize size, std::uint32_t number) const {
  const PacketRole global{PacketKind::kGlobal, number};
  if (copies == 0) return global;
  const std::uint64_t round = ((number + std::uint64_t{1}) * copies - 1) / size.packets;
  const auto place = static_cast<std::uint32_t>(number - round * size.packets / copies);
  return place < size.source_packets ? PacketRole{PacketKind::kSource, place} : global;
}

RandomRows RandomCode::rows() const {
  constexpr double kUnits = Coefficients::kDensityUnits;
  const double units = std::min(std::ceil(density * kUnits), kUnits - 1);
  return {field, density < 1 ? static_cast<std::uint16_t>(units) : Coefficients::kDense,
          copies > 1};
}

DecodeCost RandomCode::cost(const Hearing& hearing) const {
  return cost_of_random_rows(hearing, field, density);
}

}  // namespace layercast::inline coding
