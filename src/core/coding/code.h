// The codes that a layer can be sent in, and the order of its packets.
#pragma once

#include <cstdint>
#include <optional>

namespace layercast::inline coding {

enum class Field : std::uint16_t { kBinary = 2, kBytes = 256 };

// A layer of K source packets sends `copies` rounds of them, and random combinations as repair.
struct LayerCode {
  Field field = Field::kBytes;
  // 0 is plain coding, 1 is systematic, and more repeats each source packet.
  std::uint8_t copies = 1;
  // The chance that a repair coefficient is not zero. 1 is dense: uniform over the whole field.
  double density = 1;
  // The source packets are cut into this many groups, whose repair packets cover one group alone.
  std::uint32_t groups = 1;
  // With several groups, how many of the repair packets cover the whole layer.
  std::uint32_t globals = 0;

  bool operator==(const LayerCode&) const = default;
};

// A layer's packets fall into `copies` equal rounds. Each is the source packets in order, then
// repair packets, so the copies of one packet lie as far from each other's fades as they can:
//
//   3 source packets, 2 copies, 10 packets:   0 1 2 R R 0 1 2 R R
struct LayerAllocation {
  std::uint32_t source_packets = 0;
  std::uint32_t packets = 0;
  LayerCode code;
  // Among the scenario's transmission modes, from 0.
  std::uint8_t mode = 0;

  // The number of a round's first packet, for round <= copies and copies > 0.
  constexpr std::uint32_t round_start(std::uint32_t round) const {
    return static_cast<std::uint32_t>(std::uint64_t{round} * packets / code.copies);
  }

  // The source packet that packet `number` carries, or nothing if it is a repair packet.
  constexpr std::optional<std::uint32_t> source_sent_as(std::uint32_t number) const {
    if (code.copies == 0) return std::nullopt;
    const std::uint64_t round = ((std::uint64_t{number} + 1) * code.copies - 1) / packets;
    const std::uint32_t place = number - round_start(static_cast<std::uint32_t>(round));
    return place < source_packets ? std::optional(place) : std::nullopt;
  }

  bool operator==(const LayerAllocation&) const = default;
};

}  // namespace layercast::inline coding
