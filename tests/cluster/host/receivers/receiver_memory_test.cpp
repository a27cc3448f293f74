// One host of Kestrel Arena's thousand, with a real receiver for each of its 40 phones.
#include <gtest/gtest.h>

#include "cluster/host/processes.h"
#include "cluster/host/receivers/receiver_pool.h"
#include "core/coding/encoder.h"
#include "core/planner/planner.h"
#include "core/planner/scenarios.h"
#include "core/scenario/source.h"
#include "support/small_run.h"

namespace layercast {
namespace {

// An upper bound, which also counts pages that were never touched. The kernel keeps the exact peak
// only of the whole address space, so all that is not the process's own is taken from that.
std::size_t peak_own_bytes(pid_t pid) {
  const auto kilobytes = [&](const char* field) { return std::stoul(status_of(pid, field)); };
  const std::string maps = read_file(proc(pid, "smaps"));
  const std::string label = "Rss:";
  const std::size_t stack =
      std::stoul(maps.substr(maps.find(label, maps.find("[stack]")) + label.size()));
  return 1024 * (kilobytes("VmPeak") - kilobytes("VmSize") + kilobytes("VmData") + stack);
}

using Settings = std::vector<std::string>;

class ReceiverOfOnePhone : public testing::TestWithParam<Settings> {
 protected:
  void SetUp() override {
    if (kSanitized) GTEST_SKIP() << "the sanitizers hold far more";
    scenario.deadline_ms = 30'000;
  }

  // What the same phones get with memory to spare.
  std::vector<Outcome> simulate(const EncodedSegment& encoded) const {
    Phones phones(scenario);
    phones.tune(encoded.air());
    std::vector<Outcome> outcomes(settings.assignment().seats(0));
    for (std::uint32_t seat = 0; seat < outcomes.size(); ++seat) {
      outcomes[seat] = phones.play(settings.assignment().phone_at(0, seat));
    }
    return outcomes;
  }

  void play(const Planner& planner, ReceiverPool& pool, std::uint32_t segment) const {
    const std::vector<Bytes> layers = read_layers(scenario, segment);
    const EncodedSegment encoded(planner.plan(settings.id, segment, layers), layers);
    const Turn turn{segment, BootClock::now(), Instant::max()};
    pool.ring().announce({turn.begins - scenario.start_of(segment + 1), segment});
    for (std::uint32_t slot = 0; slot < scenario.budget; ++slot) {
      pool.ring().write(segment, slot, encoded.packet(slot));
    }
    const std::vector<Outcome> expected = simulate(encoded);
    Batch batch;
    ASSERT_TRUE(soon([&] {
      pool.add_to(batch, turn, BootClock::now());
      return batch.outcomes == expected;
    }));
  }

  RunSettings settings{.id = 1,
                       .serial = 1,
                       .scenario = example("kestrel-arena", GetParam()),
                       .hosts = 1000,
                       .receivers_per_host = 40};
  Scenario& scenario = settings.scenario;
};

TEST_P(ReceiverOfOnePhone, NeverHoldsAMegabyteOfItsOwn) {
  constexpr std::uint32_t kSegments = 5;
  const Planner planner(scenario);
  ReceiverPool pool(settings, 0);
  ASSERT_TRUE(soon([&] {
    pool.start_some();
    pool.check_ready(BootClock::now());
    return pool.is_ready();
  }));
  for (std::uint32_t segment = 0; segment < kSegments; ++segment) {
    ASSERT_NO_FATAL_FAILURE(play(planner, pool, segment));
  }
  ASSERT_EQ(receivers().size(), settings.receivers_per_host);
  for (const auto& [number, pid] : receivers()) EXPECT_LT(peak_own_bytes(pid), 1'000'000);
}

INSTANTIATE_TEST_SUITE_P(Codes, ReceiverOfOnePhone,
                         testing::Values(Settings{}, Settings{"coding.scheme=systematic"},
                                         Settings{"coding.scheme=plain"},
                                         Settings{"coding.scheme=plain", "coding.field=2"},
                                         Settings{"coding.scheme=plain", "coding.density=0.2"},
                                         Settings{"coding.scheme=systematic",
                                                  "coding.density=0.39"}));

}  // namespace
}  // namespace layercast
