// What a standard's tables say of one carrier. docs/internals/carriers.md tells how to add one.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/timeline/frame_timing.h"

namespace layercast::inline scenario {

// A modulation and coding scheme, and the transport block or frame that it fills.
struct StandardMode {
  double code_rate() const { return bits_per_element / modulation_bits; }
  // An estimate of the SINR for 10% BLER without fading, to 0.01 dB: 4.5 dB above Shannon's limit.
  // See journal/decisions/carrier.md.
  double threshold_db() const;

  std::string name;
  std::uint32_t block_bytes = 0;
  // Of the block, on one subcarrier of one symbol.
  double bits_per_element = 0;
  std::uint32_t modulation_bits = 0;
  // If the broadcast had the carrier to itself.
  double blocks_per_s = 0;
};

// The bytes that the link's own headers take.
struct LinkHeaders {
  std::uint32_t in_each_block = 0;
  std::uint32_t of_datagram = 0;
  // For each IP fragment after the first, beside its IP header.
  std::uint32_t of_fragment = 0;
};

struct Standard {
  std::vector<StandardMode> modes;
  double mhz = 0;
  // What its subcarriers span, and what lies between them.
  double band_mhz = 0;
  double spacing_khz = 0;
  // The standard's bandwidths above this one, rising.
  std::vector<double> wider_mhz;
  // The broadcast's part of the time.
  double share = 1;
  // Unless that part is spread evenly: its whole subframes in each frame.
  std::optional<AirWindows> air;
  // Whether the scenario gives that part as `share`, and not as `subframes`.
  bool is_given_as_share = true;
  LinkHeaders link;
  // Each packet is one block, whose air time depends on the mode, and all layers have one mode.
  // Otherwise blocks are equally long, and a packet may span several.
  bool has_one_mode = false;
};

}  // namespace layercast::inline scenario
