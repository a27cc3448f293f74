// Takes a receiver's phones as far as the slots in the ring allow, and writes their results.
//
// A phone's progress is kept in the result table alone: the layers verified so far, with the cause
// `missed` for as long as it might get further. That is the truth if the deadline comes first, and
// a restarted receiver goes on from there.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "cluster/receiver/phone_share.h"
#include "cluster/receiver/result_table.h"
#include "cluster/receiver/ring.h"
#include "core/phone/crowd_channel.h"
#include "core/phone/phone.h"

namespace layercast::inline receiver {

class Player {
 public:
  // Keeps references to all but the share.
  Player(const RunSettings& settings, const PhoneShare& share, RingReader& ring,
         ResultTable& table);

  // Turns to the segment as it now stands in the ring.
  void tune(std::uint32_t segment, Patience patience);

  // Plays the unfinished phones among so many places, which wrap around after the last.
  void play(std::uint32_t first_place, std::uint32_t places);

  // Frees the memory that the phones keep from one segment to the next.
  void free_scratch();

 private:
  // A segment's receptions, by place, so that a further look need not draw them again.
  struct Receptions {
    std::uint32_t segment = 0;
    std::vector<Reception> by_place;  // Each is empty until it is drawn.
  };

  const Reception& reception_of(std::uint32_t place);
  void play_batch();

  const RunId run_;
  const Scenario& scenario_;
  const PhoneShare share_;
  RingReader& ring_;
  ResultTable& table_;
  std::unique_ptr<Phones> phones_;
  CrowdChannel channel_{scenario_};

  std::uint32_t segment_ = 0;
  Patience patience_ = Patience::kWait;
  // One for each block that can be on air at once, or none if they are not worth keeping.
  std::vector<Receptions> kept_;

  // Of the batch of phones that is played next.
  std::vector<Attempt> attempts_;
  std::vector<std::uint32_t> places_;
  std::vector<Reception> drawn_;
};

}  // namespace layercast::inline receiver
