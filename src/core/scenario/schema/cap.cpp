// The keys of [video] that concern its cap.
#include "core/coding/plan.h"
#include "core/scenario/limits.h"
#include "core/scenario/schema/schema.h"

namespace layercast::inline scenario {
namespace {

Cap read_stored_cap(const Setting& table, std::size_t layers) {
  constexpr Bounds kWeights{0, 1e9};
  Cap cap{.slots = table["slots"].whole(1, ~0U)};
  for (const Setting& weight : table["slots_per_packet"].list(kMaxLayers))
    cap.slots_per_packet.push_back(weight.number(kWeights));
  for (const Setting& bytes : table["packet_bytes"].list(kMaxLayers))
    cap.packet_bytes.push_back(bytes.whole(1, ~0U));
  if (cap.slots_per_packet.size() != layers || cap.packet_bytes.size() != layers)
    table.refuse("has another number of layers");
  return cap;
}

}  // namespace

void read_capping(const Setting& table, Video& video) {
  video.capped = table["capped"] && table["capped"].flag();
  if (video.capped && video.has_files()) {
    table["capped"].refuse(
        "real files cannot be cut; encode them at the rates that `layercast ladder` gives");
  }
  if (const Setting share = table["keep_bytes"])
    video.keep_bytes = share.number(Bounds::above(0, 1));
}

std::optional<Cap> read_cap(const Setting& table, bool is_stored, const Video& video) {
  if (!table) return std::nullopt;
  if (!is_stored || !video.capped) table.refuse("is the planner's to choose; set capped = true");
  return read_stored_cap(table, video.layers());
}

nlohmann::json cap_document(const Cap& cap) {
  return {{"slots", cap.slots},
          {"slots_per_packet", cap.slots_per_packet},
          {"packet_bytes", cap.packet_bytes}};
}

}  // namespace layercast::inline scenario
