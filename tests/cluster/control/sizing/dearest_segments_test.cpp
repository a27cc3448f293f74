#include "cluster/control/sizing/dearest_segments.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <numeric>

#include "core/base/random.h"
#include "core/coding/encoder.h"
#include "core/scenario/load.h"
#include "core/scenario/source.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

// What the phones multiply and hash.
double work_of(Phones& tuned, std::span<const std::uint32_t> phones) {
  double work = 0;
  for (const std::uint32_t phone : phones) {
    for (const PhoneAccount account = tuned.explain(phone); const auto& layer : account.layers)
      work += static_cast<double>(layer.multiply_adds + (layer.verified ? layer.rank : 0));
  }
  return work;
}

double work_of_crowd(const Planner& planner, std::uint32_t segment) {
  const std::vector<Bytes> layers = read_layers(planner.scenario(), segment);
  const EncodedSegment encoded(planner.plan(1, segment, layers), layers);
  Phones phones(planner.scenario());
  phones.tune(encoded.air());
  std::vector<std::uint32_t> all(planner.scenario().phones());
  std::iota(all.begin(), all.end(), 0);
  return work_of(phones, all);
}

Scenario scenario_of(const std::string& text, const std::string& sizes = {}) {
  const TemporaryDirectory folder;
  write_file(folder / "sizes.csv", "layer1,layer2\n" + sizes);
  write_file(folder / "cell.toml", "budget = 100\nspread_ms = 0\n" + text);
  return load_scenario({.file = folder / "cell.toml"}).scenario;
}

// The seed's bits choose among a peak, a move, an event that strikes one mode, and varying sizes.
Scenario generated(std::uint64_t seed) {
  Random random(Stream::kPlanSearch, {seed});
  const std::uint32_t segments = (seed & 8U) != 0 ? 130 : 20;
  std::string sizes;
  for (std::uint32_t row = 0, peak = random.below(segments); row < segments; ++row) {
    const std::uint32_t usual = (seed & 8U) != 0 ? 1000 + 200 * random.below(20) : 4000;
    sizes += fmt::format("300,{}\n", (seed & 1U) != 0 && row == peak ? 7000 : usual);
  }
  std::string text = fmt::format(R"(seed = {}
video.sizes = "sizes.csv"
mode = [{{name = "only", packet_bytes = 100}}]
group = [{{name = "near", phones = {}, target_layer = 2, loss = 0.005}},
         {{name = "far", phones = 50, target_layer = 1, loss = {}}}]
)",
                                 seed, 20 + random.below(80), 0.25 + 0.1 * random.uniform());
  const auto when = [&] { return fmt::format("at_s = {}, for_s = 3", 1 + random.below(15)); };
  if ((seed & 2U) != 0)
    text += "move = [{" + when() + ", from = 'near', to = 'far', share = 0.9}]\n";
  if ((seed & 4U) != 0)
    text += "event = [{" + when() + ", group = 'near', mode_loss = {only = 0.3}}]\n";
  return scenario_of(text, sizes);
}

class GeneratedRun : public testing::TestWithParam<int> {};

TEST_P(GeneratedRun, HasNoSegmentMuchDearerThanTheOneThatIsTimed) {
  const Planner planner(generated(GetParam()));
  const double timed = work_of_crowd(
      planner, find_dearest_segments(planner, work_of, Duration::max()).for_the_crowd.front());
  for (std::uint32_t segment = 0; segment < planner.scenario().segments; ++segment)
    ASSERT_LT(work_of_crowd(planner, segment), 1.2 * timed) << segment;
}

INSTANTIATE_TEST_SUITE_P(DearestSegments, GeneratedRun,
                         testing::Values(1, 2, 3, 4, 5, 6, 7, 9, 15));

TEST(DearestSegments, AreFoundWithFewTrialsInALongRun) {
  const Planner planner(scenario_of(R"(segments = 100000
video.layer_packets = [40]
group = [{name = "many", phones = 1000, target_layer = 1, loss = 0.001},
         {name = "few", phones = 2, target_layer = 1, loss = 0.001}]
event = [{at_s = 77, for_s = 1, group = "many", loss = 0.1},
         {at_s = 503, for_s = 1, group = "few", loss = 0.4},
         {at_s = 9001, for_s = 1, group = "many", loss = 0.99}])"));
  int samples = 0;
  const DearestSegments found = find_dearest_segments(planner, [&](Phones& tuned, auto phones) {
    ++samples;
    return work_of(tuned, phones);
  });
  EXPECT_EQ(found.for_the_crowd.front(), 77);
  EXPECT_EQ(found.for_a_phone, 503);
  EXPECT_EQ(samples, 8);  // Both groups, in the calm and in each event.
}

TEST(DearestSegments, IncludeTheLargestThatIsSentWholeThoughALargerOneSheds) {
  Scenario scenario{.segments = 1000,
                    .packet_bytes = 100,
                    .budget = 100,
                    .groups = {{.name = "all", .phones = 1, .target_layer = 2}}};
  scenario.video.sizes.assign(scenario.segments, {500, 1000});
  scenario.shed_peaks = true;
  scenario.video.sizes[30] = {500, 8000};
  scenario.video.sizes[700] = {600, 50'000};
  const Planner planner(scenario);
  ASSERT_EQ(layers_sent(planner.plan(1, 700, read_layers(scenario, 700)).allocation), 1);
  EXPECT_EQ(find_dearest_segments(planner, work_of).for_the_crowd.front(), 30);
}

TEST(DearestSegments, IncludeEachLayersPeak) {
  const Planner planner(scenario_of(R"(segments = 5
packet_bytes = 100
video.sizes = "sizes.csv"
group = [{name = "all", phones = 1, target_layer = 2, loss = 0.1}])",
                                    "100,100\n100,100\n900,100\n100,100\n100,5000\n"));
  EXPECT_THAT(find_dearest_segments(planner, work_of).for_the_crowd, testing::IsSupersetOf({2, 4}));
}

}  // namespace
}  // namespace layercast
