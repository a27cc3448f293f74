// A host's outcomes for one segment, with no decoding.
#pragma once

#include "core/base/random.h"
#include "core/scenario/run_settings.h"
#include "results/format/batch.h"

namespace layercast {

// The defaults give about the layers and the stored size of Kestrel Arena at 990 slots.
struct Odds {
  double lower = 0.35;
  double missed = 0.002;
};

// Each phone has the top layer, or by `lower` any from its target up, or by `missed` any below.
inline Batch made_up_batch(const RunSettings& settings, std::uint32_t host, std::uint32_t segment,
                           Odds odds) {
  using std::chrono::milliseconds;
  const std::uint32_t top = settings.scenario.video.layers();
  const PhoneAssignment assignment = settings.assignment();
  Random random(Stream::kLosses, {host, segment});
  Batch batch{.run = settings.id, .host = host, .incarnation = 1, .segment = segment};
  batch.outcomes.resize(assignment.seats(host));
  auto group = settings.scenario.groups.begin();
  for (std::uint32_t seat = 0; seat < batch.outcomes.size(); ++seat) {
    while (assignment.phone_at(host, seat) >= group->first_phone + group->phones) ++group;
    const std::uint32_t target = group->target_layer;
    const double draw = random.uniform();
    const double place = draw < odds.missed ? draw / odds.missed * target
                                            : target + draw / odds.lower * (top + 1 - target);
    const auto layer = static_cast<std::uint8_t>(std::min<double>(place, top));
    batch.outcomes[seat] = {layer, layer == top ? Cause::kNone : Cause::kLoss};
  }
  for (int time = 0; time < 10; ++time) {
    batch.decode_times.add(milliseconds(static_cast<int>(random.uniform() * 100)));
    batch.feed_delays.add(milliseconds(static_cast<int>(random.uniform() * 20)));
  }
  return batch;
}

}  // namespace layercast
