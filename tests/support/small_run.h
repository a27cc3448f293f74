// A run of two small layers whose air a test makes for itself, with no planner or tower.
#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "cluster/feed/protocol/message.h"
#include "core/phone/phone.h"
#include "core/scenario/run_settings.h"
#include "support/made_up_segment.h"

namespace layercast {

struct SmallRun {
  static constexpr std::uint32_t kBudget = 60;

  // No deadline passes in a test's time, unless the test shortens it or moves the clock.
  explicit SmallRun(std::uint32_t phones, std::uint32_t receivers = 1, LossRange loss = {0.1, 0.5})
      : settings{.id = 77,
                 .serial = 1,
                 .scenario = {.name = "small",
                              .segments = 1000,
                              .segment_ms = 60'000,
                              .deadline_ms = 60'000,
                              .packet_bytes = 64,
                              .budget = kBudget,
                              .video = {.sizes = {{640, 1280}}},
                              .groups = {{.name = "all",
                                          .phones = phones,
                                          .target_layer = 1,
                                          .loss = {IndependentLoss{loss}}}}},
                 .receivers_per_host = receivers} {}

  // Its last slots are idle. Another seed makes another plan.
  // Some of a segment's slots, as the feed brings them.
  Bundle bundle(std::uint32_t segment, Range slots, std::uint64_t seed = 1) const {
    const EncodedSegment encoded = encode(segment, seed);
    Bundle bundle{SlotNumber{segment} * kBudget + slots.begin};
    for (auto slot = slots.begin; slot < slots.end; ++slot)
      bundle.packets.emplace_back(as_text(encoded.packet(slot)));
    return bundle;
  }

  EncodedSegment encode(std::uint32_t segment, std::uint64_t seed = 1) const {
    MadeUpSegment made({{640, 22}, {1280, 30}}, scenario.packet_bytes, seed);
    made.plan.run = settings.id;
    made.plan.segment = segment;
    made.plan.allocation.schedule.resize(kBudget);
    return made.encode();
  }

  // What each phone makes of the whole segment.
  std::vector<Outcome> simulate(std::uint32_t segment) const {
    const EncodedSegment encoded = encode(segment);
    Phones phones(scenario);
    phones.tune(encoded.air());
    std::vector<Outcome> outcomes(scenario.phones());
    for (std::uint32_t phone = 0; phone < outcomes.size(); ++phone) {
      outcomes[phone] = phones.play(phone);
    }
    return outcomes;
  }

  RunSettings settings;
  Scenario& scenario = settings.scenario;
};

// Polls for what another thread or process brings about.
[[nodiscard]] inline bool soon(const std::function<bool()>& holds) {
  const Instant limit = BootClock::now() + std::chrono::seconds(50);
  while (!holds()) {
    if (BootClock::now() > limit) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

}  // namespace layercast
