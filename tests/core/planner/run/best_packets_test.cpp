#include "core/planner/run/best_packets.h"

#include <gtest/gtest.h>

#include <bit>

#include "core/phone/crowd_channel.h"
#include "core/planner/channels/loss_kind.h"
#include "core/planner/report/assessment.h"
#include "core/scenario/load_fixture.h"
#include "core/scenario/packet_choice.h"

namespace layercast {
namespace {

const std::string kLte = R"(carrier = { standard = "lte-broadcast", mhz = 10, mcs = 4 }
video.layer_kbps = [300]
[[group]]
name = "all"
phones = 20000
target_layer = 1
)";
const std::string kWifi = "carrier={standard='wifi',rates=[6,12,24,54]}";

class BestPackets : public Load {
 protected:
  Scenario best(const std::string& text, const std::vector<std::string>& settings = {}) const {
    return with_best_packets(load(text, settings).scenario);
  }
};

TEST_F(BestPackets, NeedHardlyMoreAirTimeThanAnyOthers) {
  for (const auto& [channel, settings] :
       std::vector<std::pair<std::string, std::vector<std::string>>>{
           {"loss = 0.2", {}},
           {"loss = 0.02", {}},
           {"loss = 0.1\nburst_ms = 40", {}},
           {"loss = 0.1\nburst_ms = 40", {"carrier.mhz=3", "video.layer_kbps=100"}},
           {"loss = 0.1\nburst_ms = 40", {"video.layer_kbps=8"}},
           {"sinr_db = 9.9\nfading = false", {kWifi}}}) {
    const Scenario scenario = load(kLte + channel, settings).scenario;
    const auto share = [](const Scenario& shaped) {
      return shaped.carrier_share(min_budget(shaped)).value_or(HUGE_VAL);
    };
    const double chosen = share(with_best_packets(scenario));
    for (const Scenario& other : in_each_shape(scenario))
      EXPECT_LE(chosen, 1.03 * share(other)) << channel << ", " << other.carrier->chosen;
  }
}

TEST_F(BestPackets, AreLongWhereLossesComeTogetherAndShortWhereTheyDoNot) {
  EXPECT_GE(best(kLte + "loss = 0.2\nburst_ms = 100").packet_slots(), 3);
  EXPECT_EQ(best(kLte + "loss = 0.2").packet_slots(), 1);
}

TEST_F(BestPackets, AllowForPlannedEventsAndForWhatThePlannerIsTold) {
  const std::string event =
      kLte + "loss = 0\n[[event]]\nat_s = 3\nfor_s = 9\ngroup = 'all'\nloss = 0.3\n";
  EXPECT_GT(best(event).packet_slots(), 1);
  EXPECT_EQ(best(event + "planned = true").packet_slots(), 1);
  const ScenarioRequest frozen{.file = directory_ / "venue.toml",
                               .settings = {"event=", "group.all.loss=0.3"},
                               .freeze = true};
  EXPECT_GT(load_with_best_packets(frozen).scenario.packet_slots(), 1);
}

TEST_F(BestPackets, DependNeitherOnTheBudgetNorOnTheMargin) {
  for (const char* burst_ms : {"5", "10", "20", "40", "80"}) {
    const std::string text = kLte + "loss = 0.1\nburst_ms = " + burst_ms;
    for (const char* setting : {"budget=50", "budget=401", "plan_for=0.99", "plan_for=0.99999"})
      EXPECT_EQ(best(text, {setting}).packet_slots(), best(text).packet_slots()) << burst_ms;
  }
}

TEST_F(BestPackets, OnWifiHaveTheFastestRateThatThePromisedSeatsHear) {
  const Scenario scenario = best(kLte + "sinr_db = [11, 30]\nfading = false", {kWifi});
  ASSERT_EQ(scenario.modes.size(), 1);
  EXPECT_EQ(scenario.modes.front().name, "24-mbps");
}

TEST_F(BestPackets, OnWifiHaveASlowerRateIfOnlyThatFitsTheBudget) {
  const std::string text = kLte + "sinr_db = 18\nfading = { doppler_hz = 5, profile = 'flat' }";
  const auto within = [&](const std::string& budget) {
    return best(text, {kWifi, "video.layer_kbps=500", "group.all.phones=300", budget});
  };
  const Scenario ample = within("budget=100");
  EXPECT_EQ(ample.modes.front().name, "24-mbps");
  EXPECT_GT(min_budget(ample).value_or(0), 55);
  EXPECT_LE(min_budget(within("budget=55")).value_or(100), 55);
}

// The shares that lose a packet, and that lose two in a row.
TEST_F(BestPackets, AreLostByThePlannersPathsAsByThePhones) {
  constexpr std::uint64_t kBatches = 20;
  constexpr std::uint32_t kPhones = kBatches * kLanes;
  std::string fates;
  for (int packet = 0; packet < 5000; ++packet) fates += packet * packet % 101 < 9 ? '1' : '0';
  save("walk.txt", fates + "\n");
  for (const char* channel :
       {"loss = 0.1", "loss = 0.1\nburst_ms = 6", "loss = 0.1\nburst_packets = 4",
        "loss = 0.02\nmode_loss = { mcs-4 = 0.05 }", "sinr_db = 2.6\nfading = false",
        "sinr_db = 12\nfading = { doppler_hz = 60, profile = 'flat' }\nloss = 0.02",
        "sinr_db = 4\nfading = false\ndrift_db = 1",
        "trace = { file = 'walk.txt', format = '1-is-lost', interval_ms = 2 }"}) {
    const Scenario scenario = best(kLte + channel, {"carrier.packet_slots=4", "budget=256"});
    const std::array<CrowdChannel::Slots, 1> all_slots{{{~std::uint64_t{0}}}};
    CrowdChannel crowd(scenario);
    crowd.tune(0, all_slots);
    std::array<double, 2> of_phones{};
    Reception reception;
    for (std::uint32_t phone = 0; phone < kPhones; ++phone) {
      crowd.draw(phone, reception);
      for (std::uint32_t slot = 0; slot + 1 < scenario.budget; ++slot) {
        of_phones[0] += reception.hears(slot) ? 0 : 1;
        of_phones[1] += reception.hears(slot) || reception.hears(slot + 1) ? 0 : 1;
      }
    }
    PathSampler sampler(UsedSlots::evenly(scenario.timeline(), scenario.budget),
                        PathMix::leaning({&scenario.groups.front().loss}, 1), 0);
    std::array<double, 2> of_paths{};
    PathBatch batch;
    for (std::uint64_t key = 0; key < kBatches; ++key) {
      sampler.draw(key, batch);
      for (std::uint32_t slot = 0; slot + 1 < scenario.budget; ++slot) {
        for (std::size_t word = 0; word < kLaneWords; ++word) {
          const std::uint64_t lost = ~batch.heard[slot].words[word];
          of_paths[0] += std::popcount(lost);
          of_paths[1] += std::popcount(lost & ~batch.heard[slot + 1].words[word]);
        }
      }
    }
    const double of_subframe = mean_loss(in_mode(scenario.groups.front().loss, 0), 1);
    if (!std::holds_alternative<TraceReplay>(scenario.groups.front().loss.process)) {
      EXPECT_GT(of_phones[0] / kPhones / (scenario.budget - 1), 1.2 * of_subframe) << channel;
    }
    EXPECT_NEAR(of_paths[0] / of_phones[0], 1, 0.06) << channel;
    EXPECT_NEAR(of_paths[1] / of_phones[1], 1, 0.08) << channel;
  }
}

}  // namespace
}  // namespace layercast
