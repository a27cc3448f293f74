// The one interface between the planner and the kinds of loss. A packet is lost if any kind loses
// it.
//
//   kind            paths                   exact odds          proof
//   chain/          lean towards losses     chain/recursion.h
//   seat/           their drift leans
//   trace/          at even offsets                             trace/trace_cover.h
//
// A kind must draw weighted paths, and that is enough for every figure. All else is optional, and
// is entered in the phone's PhoneChannel. A new kind is a class like those, named in kinds.cpp:
//
//   static void describe(const PhoneModel&, std::uint8_t mode, PhoneChannel&);
//   static bool strikes(const PhoneModel&, std::uint8_t mode);
//   Kind(const UsedSlots&, const PathMix&, std::uint8_t mode);
//
// Which phones stand for a group is in phone_sets.h, and the channels of a headroom in
// variations.h.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "core/base/random.h"
#include "core/planner/channels/phone_channel.h"
#include "core/planner/probability/placed_layer.h"
#include "core/planner/sampling/lanes.h"

namespace layercast::inline planner {

// Each batch is independent of the others, and its weighted mean of anything is unbiased.
struct PathBatch {
  // With nothing lost, and weights of 1.
  void reset(std::size_t slots);

  std::vector<Lanes> heard;  // For each slot.
  PerLane<float> weight;
};

// Whose paths a batch holds.
struct PathMix {
  // One phone in all lanes. Its paths lean towards losses so heavy that they have about the chance
  // `rarity`, and are weighted back (importance sampling).
  static PathMix leaning(const PhoneModel& phone, double rarity,
                         std::span<const PlacedLayer> asked = {});

  std::array<PhoneModel, kLaneWords> phones;  // For each word.
  double rarity = 1;
  bool is_one_phone = false;
  // Whether no figure rests on them, so that a slot may get the fate of a time near its own.
  bool only_steers = false;
  // Unless empty, only these layers' slots are looked at, each in its own mode.
  std::span<const PlacedLayer> asked;
};

struct BatchKeys {
  // The kinds draw from it in turn.
  Random random;
  // The same `phones` are at the same places in what they replay, so much later in the run.
  std::uint64_t phones = 0;
  double later_ms = 0;
};

class LossKind {
 public:
  virtual ~LossKind() = default;
  // Clears the slots that it loses, and multiplies the weights by its own. Those must not depend
  // on the mode.
  virtual void draw(BatchKeys& keys, PathBatch& batch) = 0;
};

// Draws paths: which slots of a block a phone hears. Samplers of one mix draw the same fades and
// weights from one key, whatever their modes.
class PathSampler {
 public:
  PathSampler(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode);

  void draw(std::uint64_t key, PathBatch& batch) { draw(key, key, 0, batch); }
  void draw(std::uint64_t key, std::uint64_t phones, double later_ms, PathBatch& batch);

 private:
  std::size_t slots_;
  std::vector<std::unique_ptr<LossKind>> kinds_;
};

}  // namespace layercast::inline planner
