// In the feed and in memory, a label goes before each packet's header, and the two fill a line.
#pragma once

#include <cstdint>
#include <optional>

#include "core/coding/air.h"
#include "core/coding/header/packet_header.h"
#include "core/coding/layer_checksum.h"

namespace layercast::inline coding {

struct Label {
  // A real receiver has these from the announcement,
  std::uint8_t version = kHeaderVersion;
  RunId run = 0;
  std::uint32_t seed = 0;  // By seed_of_layer().
  // and these from its radio.
  std::uint8_t mode = 0;
  std::uint32_t payload_bytes = 0;
  // These are for hosts, and no phone may read them.
  std::uint32_t slot = 0;
  PlanDigest plan = 0;

  bool operator==(const Label&) const = default;
};

struct LabelledHeader {
  Label label;
  PacketHeader header;
  // Only under a stored plan, whose layers have no trailer.
  LayerContent stored_content;
  // Only in version 3: whether it is the layer's last packet, and the last of its source packets.
  bool ends_layer = false;
  bool ends_sources = false;

  RepairParameters repair() const { return {label.seed, header.rows}; }
  LayerIdentity identity() const;
  bool operator==(const LabelledHeader&) const = default;
};

// Fills the first kSlotHeadBytes of `packet`.
void write_labelled_header(const LabelledHeader& head, ByteSpan packet);

// Nothing unless `packet` starts with a well-formed label and header, and has the whole payload
// that they name. A line that is damaged or half overwritten fails its own check.
std::optional<LabelledHeader> parse_labelled_header(ByteView packet);

}  // namespace layercast::inline coding
