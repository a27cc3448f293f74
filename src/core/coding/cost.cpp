#include "core/coding/cost.h"

#include <algorithm>

#include "core/coding/solvers/solver_costs.h"
#include "core/field/packet_buffer.h"

namespace layercast::inline coding {

DecodeCost decode_cost(const LayerAllocation& layer, std::uint32_t packet_bytes, double heard) {
  const std::uint32_t sources = layer.source_packets;
  if (sources == 0 || heard < sources) return {};
  const std::uint8_t copies = layer.as_random().copies;
  const double loss = std::max(1 - heard / layer.packets, 0.0);
  double lost = sources;
  for (int copy = 0; copy < copies; ++copy) lost *= loss;
  const Hearing hearing{.source_packets = sources,
                        .lines = static_cast<double>(lines_of(packet_bytes)),
                        .loss = loss,
                        .lost = lost,
                        .repairs = std::max(heard - (1 - loss) * copies * sources, lost)};
  if (lost == 0) return cost_of_verifying(hearing);
  return std::visit([&](const auto& code) { return code.cost(hearing); }, layer.code);
}

}  // namespace layercast::inline coding
