// Turns a segment's layers into signed packets, each with its air time.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <memory>
#include <span>
#include <stdexcept>
#include <vector>

#include "layercast/announcement.h"
#include "layercast/plan.h"

namespace layercast::inline api {

// Draw one from the system's entropy for each broadcast. A broadcast is whatever one key signed, so
// if two had the same, a stranger could play the packets of one into the other.
using SecretKey = std::array<std::uint8_t, 32>;

struct TimedPacket {
  // From the start of segment 0.
  std::chrono::nanoseconds air_time{};
  std::uint32_t layer = 0;  // From 1.
  std::uint32_t mode = 0;   // Among the scenario's modes, from 0.
  // One datagram: header, payload and signature.
  std::vector<std::uint8_t> bytes;

  bool operator==(const TimedPacket&) const = default;
};

struct BudgetTooSmall : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// What to do with sizes that the scenario did not foresee, if they are too large for the promises.
enum class Oversize {
  kThrow,
  // Send as many layers, from the base up, as the run's prices find worth their slots. A segment
  // that can keep the promises is sent just as with kThrow. A live sender then survives any peak;
  // that gain was not measured. It is off, because a target may be lost with no exception. Turn it
  // on if you check `layers_sent`. See journal/decisions/library.md in Layercast's source.
  kShed,
};

struct SentSegment {
  std::vector<TimedPacket> packets;
  // How many layers, from the base up, a phone can get. The others are shed, and have no packets.
  std::uint32_t layers_sent = 0;
};

class PacketSigner;

// Its packets are a pure function of the scenario, the key, the segment and the layers, so a second
// sender can take over at any time. Several threads may use one at once.
class PacketEncoder {
 public:
  // Throws std::invalid_argument for a key of zeros, which nobody drew. What it keeps of the key
  // is wiped from memory with its last copy. Yours is for you to wipe.
  PacketEncoder(BroadcastPlan plan, const SecretKey& key, Oversize oversize = Oversize::kThrow);

  const Announcement& announcement() const { return announcement_; }

  // In the order of their air times. Where the plan spreads a segment into its deadline, they
  // interleave with those of later segments.
  //
  // The segment is planned for the sizes that its layers really have, and any may be empty. Sizes
  // that the scenario foresaw are planned as a tower would, so with `shed_peaks` a rare peak may
  // shed layers. Others must keep the promises by themselves, or it throws BudgetTooSmall, or
  // std::invalid_argument for a layer of over 10,000 packets. With Oversize::kShed it sheds
  // instead. Throws std::invalid_argument if there are more or fewer layers than the scenario has,
  // and std::out_of_range for a segment that is past the plan's times.
  std::vector<TimedPacket> encode(std::uint32_t segment,
                                  std::span<const std::vector<std::uint8_t>> layers) const;
  // The same packets, and which layers they carry.
  SentSegment encode_segment(std::uint32_t segment,
                             std::span<const std::vector<std::uint8_t>> layers) const;

 private:
  BroadcastPlan plan_;
  std::shared_ptr<const PacketSigner> signer_;
  Announcement announcement_;
  Oversize oversize_;
};

}  // namespace layercast::inline api
