// One phone's segment: channel, decode, verify, outcome. It touches no socket or clock.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/ranges.h"
#include "core/coding/air.h"
#include "core/coding/checksum.h"
#include "core/coding/decoder.h"
#include "core/phone/outcome.h"
#include "core/phone/radio.h"
#include "core/phone/segment_index.h"
#include "core/scenario/scenario.h"

namespace layercast::inline phone {

// What a phone heard of one layer, and what came of it.
struct LayerAccount {
  std::uint32_t source_packets = 0;  // 0 if it heard no header of the layer.
  std::uint32_t sent = 0;
  std::uint32_t heard = 0;         // Every copy counts.
  std::uint32_t source_heard = 0;  // Different source packets.
  std::uint32_t duplicates = 0;    // Further copies of packets that it had.
  std::uint32_t dependent = 0;     // Repair packets that it tried, and that told it nothing new.
  std::uint32_t corrupted = 0;
  std::uint32_t rank = 0;
  std::uint64_t multiply_adds = 0;
  bool verified = false;
  Bytes bytes;  // Only if verified.
};

struct PhoneAccount {
  Outcome outcome;
  // From the base up to the layer at which the phone stopped.
  std::vector<LayerAccount> layers;
};

// Plays any number of phones on one thread. They share the packets, what follows from one packet's
// header, and scratch memory: no solved system, recovered byte or hash.
class Phones {
 public:
  // Keeps a reference to the scenario. It reads the channels and the timing, never the video.
  explicit Phones(const Scenario& scenario, const Kernel& kernel = chosen_kernel(),
                  Scratch scratch = Scratch::kAmple);
  Phones(const Phones&) = delete;
  Phones& operator=(const Phones&) = delete;

  // Turns to a segment, whose memory must stay valid while its phones are played. A packet that
  // does not belong there is counted and dropped. Memory that is overwritten meanwhile can spoil
  // an outcome's cause, but never yields a false layer or a crash.
  void tune(const SegmentAir& air);
  const Dropped& dropped() const { return index_.dropped(); }

  // Asked after each layer is verified. On false, that layer does not count and the cause is
  // kMissed.
  using InTime = std::function<bool(std::uint32_t layer)>;

  // The cause is kFeed where the phone ran short and a missing slot would have reached it.
  Outcome play(std::uint32_t phone, const InTime& in_time = {});

  // The same outcomes as one by one. The phones go up the layers abreast, and each
  // hashes a stretch of packets while the cache still holds them. Valid until the next call.
  std::span<const Outcome> play(std::span<const std::uint32_t> phones, const InTime& in_time = {});

  // How many of a crowd of this size are best played at once.
  std::uint32_t abreast(std::uint32_t crowd) const;

  // Plays a range of phones abreast, into the `outcomes` of the same numbers.
  void play_all(Range phones, std::span<Outcome> outcomes);

  // The same work as play(), told in full.
  PhoneAccount explain(std::uint32_t phone);

 private:
  // What each of the phones that are played at once has to itself.
  struct Handset {
    Radio radio;
    PacketBuffer recovered;
    std::optional<ScatteredChecksum> hash;  // Of the layer that it decoded last.
    Outcome outcome;
  };

  // Accounts are for a single phone.
  std::span<const Outcome> play(std::span<const std::uint32_t> phones, const InTime& in_time,
                                std::vector<LayerAccount>* accounts);
  void switch_on(std::span<const std::uint32_t> phones);
  void climb_to(std::uint32_t layer, const InTime& in_time, LayerAccount* account);
  void receive(LayerIndex& layer, LayerAccount* account);
  // kNone if the handset has all the layer's bytes, and is ready to hash them.
  Cause decode(Handset& handset, LayerIndex& layer, LayerAccount* account);
  // Takes the phones that have a cause to stop out of `climbing_`.
  void drop_stopped();
  RepairRows& rows_of(LayerIndex& layer);

  const Scenario& scenario_;
  const FrameTiming timing_;
  const Kernel& kernel_;
  const Scratch scratch_;
  SegmentAir air_;
  SegmentIndex index_;
  Decoder decoder_;
  RepairRows lean_rows_;
  std::vector<Handset> handsets_;
  std::vector<Handset*> climbing_;
  std::vector<Outcome> outcomes_;
};

}  // namespace layercast::inline phone
