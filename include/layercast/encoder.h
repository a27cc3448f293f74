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
  std::uint32_t layer = 0;  // From 1, through all streams.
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
  // How many of `is_sent` are true before the first that is not.
  std::uint32_t layers_sent = 0;
  // For each layer, whether a phone can get it. The others have no packets.
  std::vector<bool> is_sent{};
  // Names the plan that the packets follow. 0 if there are none.
  std::uint64_t plan = 0;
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
  // No datagram has more bytes.
  std::size_t largest_datagram() const;

  // Takes the layers of all streams, one stream after another. The packets are in the order of
  // their air times. Where the plan spreads a segment into its deadline, they interleave with those
  // of later segments. A rendition is left out if it is empty, or if it is nobody's target and not
  // worth its slots.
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

  // encode_segment() in two steps. Signing is most of the work, so a live sender that signs each
  // packet's bytes only as it leaves can begin that much sooner.
  SentSegment encode_unsigned(std::uint32_t segment,
                              std::span<const std::vector<std::uint8_t>> layers) const;
  std::vector<std::uint8_t> sign(std::span<const std::uint8_t> unsigned_bytes) const;

 private:
  BroadcastPlan plan_;
  std::shared_ptr<const PacketSigner> signer_;
  Announcement announcement_;
  Oversize oversize_;
};

}  // namespace layercast::inline api
