#include "results/tally/tally.h"

#include "core/base/random.h"
#include "support/verdict_test.h"

namespace layercast {
namespace {

using TallyTest = VerdictTest;

// The second host is reported wholly, in part, and not at all.
SegmentOutcomes made_up(const RunSettings& settings, std::uint32_t segment) {
  SegmentOutcomes outcomes{.segment = segment, .hosts = std::vector<HostOutcomes>(2)};
  Random random(Stream::kLosses, {segment});
  const auto below = [&](int end) { return static_cast<std::uint8_t>(random.uniform() * end); };
  for (std::uint32_t index = 0; index < (segment == 2 ? 1 : 2); ++index) {
    HostOutcomes& host = outcomes.hosts[index];
    for (std::uint32_t seat = 0; seat < settings.assignment().seats(index); ++seat) {
      const auto absence = below(10) == 0 ? Absence{below(kAbsences)} : Absence::kPresent;
      host.seats.push_back({below(3), Cause{below(kCauses)}, absence});
      if (segment == 1 && index == 1) host.unreported.push_back(below(2) == 0);
    }
  }
  return outcomes;
}

std::vector<double> figures_of(const Totals& totals) {
  std::vector<double> figures(totals.absences.begin(), totals.absences.end());
  figures.insert(figures.end(), totals.causes.by_cause.begin(), totals.causes.by_cause.end());
  for (const GroupTally& group : totals.groups) {
    for (const BandTally& band : group.bands) {
      const Counts& counts = band.counts;
      figures.insert(figures.end(), counts.layers.begin(), counts.layers.end());
      for (const auto count : {counts.reached, counts.absent, counts.unreported}) {
        figures.push_back(static_cast<double>(count));
      }
    }
    const Viewer viewer = group.viewer.value_or(Viewer());
    figures.insert(figures.end(), {viewer.played_kbps, viewer.all.switches_per_minute,
                                   viewer.all.stalls_per_hour, viewer.worst.longest_stall_s});
  }
  return figures;
}

TEST_F(TallyTest, ALargeCrowdCountsTheSameOnAnyThreads) {
  RunSettings settings = two_hosts(230'000, 4);
  settings.scenario.player = {.key_frame_every = 2, .hold_s = 1};
  const Bands bands(settings);
  Tally on_one(settings, bands, {});
  Tally on_three(settings, bands, {}, 3);
  for (std::uint32_t segment = 0; segment < settings.scenario.segments; ++segment) {
    const SegmentOutcomes outcomes = made_up(settings, segment);
    on_one.add(outcomes, {});
    on_three.add(outcomes, {});
  }
  const Totals totals = on_three.totals();
  EXPECT_EQ(totals.all.scheduled(), 4 * 230'000);
  EXPECT_GT(totals.all.unreported, 115'000);
  EXPECT_EQ(figures_of(totals), figures_of(on_one.totals()));
}

}  // namespace
}  // namespace layercast
