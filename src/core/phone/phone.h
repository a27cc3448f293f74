// One phone's segment: channel, decode, verify, outcome. It touches no socket or clock.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/ranges.h"
#include "core/coding/air.h"
#include "core/coding/decoder.h"
#include "core/phone/crowd_channel.h"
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
  // From its stream's base up to the layer at which the phone stopped. With renditions there is one
  // for each, and those below the one that it plays are blank.
  std::vector<LayerAccount> layers;
};

// Plays any number of phones on one thread. They share the packets, what follows from one packet's
// header, and scratch memory: no solved system, recovered byte or hash.
class Phones {
 public:
  // Keeps a reference to the scenario. Of the video it reads only which layers rest on which.
  explicit Phones(const Scenario& scenario, const Kernel& kernel = chosen_kernel(),
                  Scratch scratch = Scratch::kAmple);
  Phones(const Phones&) = delete;
  Phones& operator=(const Phones&) = delete;

  // Turns to a segment, whose memory must stay valid while its phones are played. A packet that
  // does not belong there is counted and dropped. Memory that is overwritten meanwhile can spoil
  // an outcome's cause, but never yields a false layer or a crash.
  void tune(const SegmentAir& air);
  const Dropped& dropped() const { return index_.dropped(); }

  // Asked after each layer is verified, with its number in the plan. On false, that layer does not
  // count and the cause is kMissed.
  using InTime = std::function<bool(std::uint32_t layer)>;

  // For each transmission mode, the slots that its packets are in.
  std::span<const std::vector<std::uint64_t>> slots_by_mode() const {
    return index_.slots_by_mode();
  }

  // How many of a crowd of this size are best played in one batch.
  static std::uint32_t batch_size(std::uint32_t crowd);

  // These draw each phone's channel, and play it with the slots that are there. The cause is kFeed
  // if it runs short, and its channel would have let a missing slot through.
  Outcome play(std::uint32_t phone, const InTime& in_time = {});
  // A batch goes up the layers together, so that its phones find the packets in the cache. The
  // outcomes are the same as one by one, and valid until the next call.
  std::span<const Outcome> play(std::span<const std::uint32_t> phones, const InTime& in_time = {});
  // In batches, into the `outcomes` of the same numbers.
  void play_all(Range phones, std::span<Outcome> outcomes);
  // The same work, told in full.
  PhoneAccount explain(std::uint32_t phone);
  PhoneAccount explain(const Reception& reception, std::uint32_t phone = 0);

 private:
  // What each phone of a batch has to itself.
  struct Handset {
    Radio radio;
    LayerChecksum::Progress check;  // Of the layer that it is trying for.
    Outcome outcome;
    Cause gravest = Cause::kNone;  // Of its failures with higher renditions.
  };

  // Accounts are for a single phone.
  std::span<const Outcome> climb(std::span<const std::uint32_t> phones,
                                 std::span<const Reception> receptions, const InTime& in_time,
                                 std::vector<LayerAccount>* accounts);
  std::span<const Reception> draw_receptions(std::span<const std::uint32_t> phones);
  std::span<Handset> switch_on(std::span<const Reception> receptions);
  // Each phone of `climbing_` tries the renditions from the top, until it has verified one.
  void descend(const Ladder& ladder, const InTime& in_time, std::vector<LayerAccount>* accounts);
  void climb_to(const Ladder& ladder, std::uint32_t layer, const InTime& in_time,
                LayerAccount* account);
  // Each gives the cause to stop, if any. A phone that has joined `running_` may yet fail.
  Cause receive(Handset& handset, LayerIndex& layer, LayerAccount* account);
  Cause join_batch(Handset& handset, LayerIndex& layer);
  Cause decode_alone(Handset& handset, LayerIndex& layer, LayerAccount* account);
  void run_batch(const LayerIndex& layer);
  // Takes the phones that have a cause to stop out of `climbing_`.
  void drop_stopped();
  RepairRows& rows_of(LayerIndex& layer);

  const Scenario& scenario_;
  const Kernel& kernel_;
  const Scratch scratch_;
  SegmentAir air_;
  SegmentIndex index_;
  Decoder decoder_;
  PacketBuffer recovered_;
  XorBatch batch_;
  Strips strips_;
  RepairRows lean_rows_;
  std::vector<Handset> handsets_;
  std::vector<Handset*> climbing_;  // Those that are trying for the next layer.
  std::vector<Handset*> running_;   // Those of them that have joined the batch.
  std::vector<Handset*> seeking_;   // Those that have no rendition yet.
  BitSorter sorter_;
  std::vector<BitSorter::Set> unsorted_;
  CrowdChannel channel_;
  std::vector<Reception> receptions_;
  std::vector<Outcome> outcomes_;
};

}  // namespace layercast::inline phone
