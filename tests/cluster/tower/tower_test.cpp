// Real towers, between a real store and a host that listens.
#include "cluster/tower/tower.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <thread>

#include "cluster/collector/collector.h"
#include "cluster/collector/progress_record.h"
#include "cluster/feed/clock/timekeeper.h"
#include "cluster/feed/protocol/feed_schedule.h"
#include "cluster/feed/timing.h"
#include "cluster/store/member/member.h"
#include "cluster/store/store_client.h"
#include "cluster/tower/plans/plan_cache.h"
#include "cluster/tower/plans/plan_supply.h"
#include "core/coding/encoder.h"
#include "core/planner/planner.h"
#include "core/scenario/load.h"
#include "core/scenario/source.h"
#include "os/random_id.h"
#include "results/storage/run_directory.h"
#include "support/listening_host.h"
#include "support/test_clock.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kBudget = 40;
constexpr const char* kScenario = R"(
  segments = 5
  segment_ms = 200
  deadline_ms = 30000
  packet_bytes = 100
  budget = 40
  [video]
  layer_packets = [4, 6]
  [coding]
  packets = [12, 18]
  [[group]]
  name = "all"
  phones = 10
  target_layer = 1
  loss = 0.1
)";

Range slots_of(std::uint32_t first_segment, std::uint32_t end_segment) {
  return {SlotNumber{first_segment} * kBudget, SlotNumber{end_segment} * kBudget};
}

std::unique_ptr<Role> start_role(const NodeContext& context) {
  if (context.self.role == RoleKind::kTower) return start_tower(context, {});
  return context.self.role == RoleKind::kStore ? start_store(context) : start_collector(context);
}

struct Running {
  Running(TestCluster& cluster, const std::string& name)
      : node(cluster, name), role(start_role(node.context)) {}
  TestNode node;
  std::unique_ptr<Role> role;
};

// Slows a planner down: the first read of each of these files takes so long.
class SlowFiles {
 public:
  SlowFiles(const std::vector<Path>& files, Duration delay) {
    for (const Path& file : files) {
      contents_[file] = read_file(file);
      remove(file);
      EXPECT_EQ(mkfifo(file.c_str(), S_IRWXU), 0);
    }
    server_ = std::jthread([this, delay](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
        std::erase_if(contents_,
                      [&](const auto& one) { return serve(one.first, one.second, delay); });
      }
    });
  }

 private:
  static bool serve(const Path& file, const std::string& content, Duration delay) {
    const Descriptor reader(open(file.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
    if (!reader) return false;
    write_file(file, content);
    std::this_thread::sleep_for(delay);
    EXPECT_EQ(write(reader.get(), content.data(), content.size()), std::ssize(content));
    return true;
  }

  std::map<Path, std::string> contents_;
  std::jthread server_;
};

class Towers : public testing::Test {
 protected:
  Towers() {
    write_file(cluster.root / "scenario.toml", kScenario);
    start_stores();
  }

  void start(const std::string& name) { nodes[name] = std::make_unique<Running>(cluster, name); }
  void start_stores() {
    for (const Node& node : cluster.layout().with_role(RoleKind::kStore)) start(node.name());
  }
  void stop_stores() {
    for (const Node& node : cluster.layout().with_role(RoleKind::kStore)) nodes.erase(node.name());
  }
  RoleStatus status(const std::string& name = "tower-1") { return nodes.at(name)->role->status(); }
  double count(const std::string& counter) { return count_of(nodes.at("tower-1")->node, counter); }

  bool wait(const std::function<bool()>& done, Duration limit = kPatience) {
    const auto noting_doubt = [&] {
      for (const auto& [name, running] : nodes) {
        const double doubt = running->node.metrics.gauge("clock_doubt_seconds", "").Value();
        most_doubt = std::clamp(from_seconds(doubt), most_doubt, kLead / 4);
      }
      return done();
    };
    return cluster.loop.run_until(noting_doubt, limit);
  }
  void wait_until(Duration run_time) {
    const Subscription looks = cluster.loop.every(1ms, [] {});
    ASSERT_TRUE(wait([&] { return BootClock::now() >= run_start + run_time; }));
  }
  void wait_until_ready(const std::string& name = "tower-1") {
    ASSERT_TRUE(wait([&] { return status(name).ready && status(name).run == settings.id; }));
  }
  // Until the tower has aired or given up every slot, and the host has heard those it aired.
  void wait_for_the_end() {
    ASSERT_TRUE(wait([&] {
      const double aired = count("tower_slots_aired_total");
      const double lost = count("tower_slots_late_total") + count("tower_slots_unplanned_total");
      return aired + lost == settings.scenario.segments * kBudget && host.heard.count() >= aired;
    }));
  }

  // The store's members share this thread, so a call to them needs another.
  template <typename Call>
  auto ask_store(Call call) {
    auto answer = std::async(std::launch::async, call);
    const Subscription beats = cluster.loop.every(1ms, [] {});
    wait([&] { return answer.wait_for(0s) == std::future_status::ready; });
    return answer.get();
  }

  void begin_run(const std::vector<std::string>& changes = {}) {
    const ScenarioRequest request{.file = cluster.root / "scenario.toml", .settings = changes};
    const RunSettings wish{.id = random_id(),
                           .scenario = with_video_pinned(load_scenario(request).scenario)};
    settings = ask_store([&] { return store.begin_run(wish, kPatience); });
  }

  // Two layers, in files named SEGMENT-0 and SEGMENT-1.
  void use_files(std::uint32_t segments) {
    for (std::uint32_t segment = 0; segment < segments; ++segment) {
      for (const char* layer : {"-1", "-0"}) {
        write_file(cluster.root / (std::to_string(segment) + layer), std::string(400, 'v'));
      }
    }
    std::string scenario = kScenario;
    const std::string_view sizes = "layer_packets = [4, 6]";
    scenario.replace(scenario.find(sizes), sizes.size(), "files = '{segment}-{layer}'");
    write_file(cluster.root / "scenario.toml", scenario);
  }

  void go_on_air() {
    run_start = BootClock::now() + kLead;
    timekeeper.emplace(cluster.loop, operator_network, cluster.layout(), settings.id)
        .start_at(run_start);
  }

  // A plan that the towers would never propose.
  Plan rival_plan(std::uint32_t segment) const {
    const Scenario& scenario = settings.scenario;
    Plan plan = Planner(scenario).plan(settings.id, segment, read_layers(scenario, segment));
    std::ranges::reverse(plan.allocation.schedule);
    ++plan.seed;
    plan.contents = contents_of(plan, read_layers(scenario, segment));
    return plan;
  }

  bool heard_any(Range slots) const { return !host.heard.shared_with(RangeSet(slots)).empty(); }

  // Each slot that was heard came once, not early by the tower's clock, and with the bytes of the
  // stored plan.
  void expect_the_stored_plans_on_air() {
    ASSERT_FALSE(host.heard.empty());
    const FeedSchedule schedule(settings.scenario);
    std::map<std::uint32_t, EncodedSegment> segments;
    // The host goes on hearing while the store is asked.
    for (Range rest{0, settings.scenario.segments};
         rest.begin <= schedule.segment_of(front_of(host.heard) - 1);) {
      const PlanPage page = ask_store([&] { return store.plans(settings.id, rest, kPatience); });
      ASSERT_FALSE(page.segments.empty());
      for (const Plan& plan : page.plans) {
        segments.try_emplace(plan.segment, plan, read_layers(settings.scenario, plan.segment));
      }
      rest.begin = page.segments.ranges().back().end;
    }
    EXPECT_EQ(host.arrivals.size(), host.heard.count());
    for (const auto& [slot, arrival] : host.arrivals) {
      const EncodedSegment& segment = segments.at(schedule.segment_of(slot));
      ASSERT_EQ(arrival.packet, as_text(segment.packet(slot % kBudget))) << slot;
      const Duration due = schedule.send_time(schedule.bundle_of(slot).begin);
      ASSERT_GE(arrival.at - run_start, due - most_doubt) << slot;
    }
  }

  const TestClock test_clock;
  TestCluster cluster;
  const Keys operator_keys = cluster.directory.keys_of(kOperator);
  Network operator_network{cluster.loop, operator_keys};
  StoreClient store{cluster.layout(), operator_keys};
  std::map<std::string, std::unique_ptr<Running>> nodes;
  ListeningHost host{cluster, 0};
  RunSettings settings;
  Instant run_start;
  std::optional<Timekeeper> timekeeper;
  Duration most_doubt{};
};

TEST_F(Towers, WaitForTheTimeAndThenAirTheStoredPlansWithIdleSlotsEmpty) {
  start("tower-1");
  start("tower-2");
  begin_run();
  wait_until_ready("tower-1");
  wait_until_ready("tower-2");
  ASSERT_TRUE(wait([&] { return host.feed.ready(); }));
  EXPECT_TRUE(host.heard.empty());

  go_on_air();
  wait_for_the_end();
  expect_the_stored_plans_on_air();
  EXPECT_EQ(count("tower_slots_unplanned_total"), 0);
  EXPECT_TRUE(std::ranges::any_of(host.arrivals, [](auto& a) { return a.second.packet.empty(); }));
}

TEST_F(Towers, SendEverySlotBeforeItsAirTimeAndTellTheCollectors) {
  start("collector-1");
  start("tower-1");
  begin_run({"spread_ms=300", "plan_ahead=1"});
  wait_until_ready();
  go_on_air();
  wait_for_the_end();
  const FeedSchedule schedule(settings.scenario);
  EXPECT_EQ(host.heard, RangeSet(slots_of(0, 5)));
  for (const auto& [slot, arrival] : host.arrivals)
    ASSERT_LT(arrival.at - run_start, schedule.air_time(slot));

  const ReportStore collected(cluster.root / "collector-1" / kReportsFile,
                              ReportStore::Access::kReadOnly);
  ASSERT_TRUE(wait([&] { return !collected.of_segment(settings.id, 4).empty(); }));
  EXPECT_EQ(std::get<SendRecord>(unseal(collected.of_segment(settings.id, 4)[0])).slots,
            RangeSet({0, kBudget}));
}

TEST_F(Towers, HaveNoPlanUntilTheStoreHasConfirmedIt) {
  begin_run();
  TestNode tower(cluster, "tower-1");
  KnownRun run(tower.context, {.run_began = [] {}, .time_learnt = [] {}});
  run.offer(settings);
  PlanSupply supply(tower.context, {}, run, [] {});
  tower.network.set_cut(true);
  const Subscription beats = cluster.loop.every(kBeat, [&] { supply.advance(); });
  ASSERT_TRUE(wait([&] {
    return supply.find(0) != nullptr || count_of(tower, "tower_commits_failed_total") >= 3;
  }));
  ASSERT_EQ(supply.find(0), nullptr);
  ASSERT_EQ(count_of(tower, "tower_plans_committed_total"), 0);

  tower.network.set_cut(false);
  ASSERT_TRUE(wait([&] { return supply.find(0) != nullptr; }));
  const Plan rival = rival_plan(0);
  EXPECT_EQ(ask_store([&] { return store.commit(settings.serial, rival, kPatience); }),
            *supply.find(0));
}

TEST_F(Towers, CommitThePlansThatAreDueTogetherAtOnce) {
  begin_run({"plan_ahead=5"});
  for (const auto& member : nodes) ASSERT_TRUE(wait([&] { return status(member.first).ready; }));
  TestClock::hold();  // So planning takes no time.
  start("tower-1");
  EXPECT_TRUE(wait([&] { return count("tower_plans_committed_total") > 0; }));
  TestClock::resume();
  EXPECT_EQ(count("tower_plans_committed_total"), 5);
}

TEST_F(Towers, AirAStoredPlanThatTheirOwnPlannerWouldNotChoose) {
  begin_run();
  const Plan rival = rival_plan(2);
  ask_store([&] { return store.commit(settings.serial, rival, kPatience); });
  start("tower-1");
  wait_until_ready();
  go_on_air();
  wait_for_the_end();
  expect_the_stored_plans_on_air();
  EXPECT_EQ(count("tower_slots_unplanned_total"), 0);
}

TEST_F(Towers, AirAStoredPlanOfAnEarlierCodingVersionAmongTheirOwn) {
  begin_run();
  Plan earlier = rival_plan(2);
  earlier.coding_version = 2;
  for (LayerAllocation& layer : earlier.allocation.layers)
    layer.code = GroupedCode{.groups = 2, .globals = 3};
  earlier.contents = contents_of(earlier, read_layers(settings.scenario, 2));
  ask_store([&] { return store.commit(settings.serial, earlier, kPatience); });
  start("tower-1");
  wait_until_ready();
  go_on_air();
  wait_for_the_end();
  expect_the_stored_plans_on_air();
  EXPECT_TRUE(heard_any(slots_of(2, 3)));
}

TEST_F(Towers, OneCarriesOnWhenTheOtherDiesInMidSegment) {
  begin_run();
  start("tower-1");
  start("tower-2");
  wait_until_ready("tower-1");
  wait_until_ready("tower-2");
  go_on_air();
  wait_until(300ms - kLead);
  nodes.erase("tower-2");
  wait_for_the_end();
  expect_the_stored_plans_on_air();
}

TEST_F(Towers, ARestartWithNoStoreOrOperatorAirsFromDiskByTheHostsTime) {
  begin_run({"segments=60", "plan_ahead=60"});
  start("tower-1");
  wait_until_ready();
  stop_stores();
  go_on_air();
  ASSERT_TRUE(wait([&] { return !host.heard.empty() && host.feed.clock(); }));
  timekeeper.reset();
  nodes.erase("tower-1");

  const SlotNumber later =
      FeedSchedule(settings.scenario).next_to_send(BootClock::now() - run_start);
  start("tower-1");
  EXPECT_TRUE(wait([&] { return front_of(host.heard) > later + kBudget; }));
  EXPECT_EQ(count("tower_plans_committed_total"), 0);
  nodes.erase("tower-1");
  start_stores();
  expect_the_stored_plans_on_air();
}

TEST_F(Towers, AnEmptyDiskMeansNoPacketsUntilTheStoreIsBack) {
  begin_run({"segments=1000", "plan_ahead=2"});
  start("tower-1");
  wait_until_ready();
  go_on_air();
  ASSERT_TRUE(wait([&] { return !host.heard.empty() && host.feed.clock(); }));
  nodes.erase("tower-1");
  stop_stores();
  std::filesystem::remove_all(cluster.root / "tower-1");

  start("tower-1");
  ASSERT_TRUE(wait([&] { return count("tower_slots_unplanned_total") > kBudget; }));
  EXPECT_EQ(status().run, settings.id);
  EXPECT_TRUE(wait([&] { return status().airing.hindrance.starts_with("waits for the store"); }));
  EXPECT_EQ(count("tower_slots_aired_total"), 0);

  start_stores();
  const SlotNumber before = front_of(host.heard);
  EXPECT_TRUE(wait([&] { return front_of(host.heard) > before; }));
  expect_the_stored_plans_on_air();
}

TEST_F(Towers, NameWhatCostTheMostOfAGapAndNotWhatBeganIt) {
  constexpr std::uint32_t kSegments = 500;
  use_files(kSegments);
  begin_run({"segments=" + std::to_string(kSegments), "plan_ahead=2"});
  start("tower-1");
  wait_until_ready();
  go_on_air();
  ASSERT_TRUE(wait([&] { return !host.heard.empty() && host.feed.clock(); }));
  nodes.erase("tower-1");
  stop_stores();
  std::filesystem::remove_all(cluster.root / "tower-1");
  for (std::uint32_t segment = 0; segment < kSegments; ++segment) {
    remove(cluster.root / (std::to_string(segment) + "-0"));
  }

  start("tower-1");
  ASSERT_TRUE(wait([&] { return status().airing.hindrance.starts_with("has no plan"); }));
  use_files(kSegments);
  EXPECT_TRUE(wait([&] { return status().airing.hindrance.starts_with("waits for the store"); }));
  EXPECT_EQ(count("tower_slots_aired_total"), 0);
}

TEST_F(Towers, AirTimeLostInAStandstillStaysLostAndTheRestIsMadeUp) {
  begin_run({"segments=8"});
  start("tower-1");
  wait_until_ready();
  go_on_air();
  ASSERT_TRUE(wait([&] {
    return !host.heard.empty() && host.heard.count() == count("tower_slots_aired_total");
  }));
  const SlotNumber sent = front_of(host.heard);
  TestClock::advance(run_start + settings.scenario.start_of(3) - BootClock::now());
  wait_for_the_end();

  EXPECT_FALSE(heard_any({sent, slots_of(0, 3).end}));
  EXPECT_TRUE(host.has(slots_of(7, 8)));
  expect_the_stored_plans_on_air();
}

TEST_F(Towers, OneThatRestartsCountsTheRestOfTheBlocksThatItHadBegunAsLate) {
  begin_run({"segments=2", "segment_ms=10000", "spread_ms=0"});
  start("tower-1");
  wait_until_ready();
  go_on_air();
  const Path progress = nodes.at("tower-1")->node.context.data_directory / kProgressFile;
  ASSERT_TRUE(wait([&] {
    const std::optional<Predecessor> saved = read_progress(progress);
    return saved && saved->progress.slots_settled > 0;
  }));
  nodes.erase("tower-1");
  const std::uint64_t settled = read_progress(progress).value().progress.slots_settled;
  ASSERT_LT(settled, kBudget);

  TestClock::advance(run_start + settings.scenario.start_of(3) - BootClock::now());
  start("tower-1");
  ASSERT_TRUE(wait([&] { return count("tower_slots_late_total") > 0; }));
  EXPECT_EQ(count("tower_slots_late_total"), slots_of(0, 2).size() - settled);
}

TEST_F(Towers, OneThatRestartsWithNoReaderTakesNoTimeOverWhatItHadSent) {
  host.node.network.set_cut(true);
  begin_run({"segments=100", "segment_ms=8000", "deadline_ms=1000", "spread_ms=0"});
  start("tower-1");
  wait_until_ready();
  go_on_air();
  const Path progress = nodes.at("tower-1")->node.context.data_directory / kProgressFile;
  ASSERT_TRUE(wait([&] {
    const std::optional<Predecessor> saved = read_progress(progress);
    return BootClock::now() > run_start && saved && saved->progress.slots_settled >= kBudget;
  }));
  nodes.erase("tower-1");
  start("tower-1");
  ASSERT_TRUE(wait([&] { return count("tower_slots_aired_total") > 0; }));

  TestClock::hold();
  const auto limit = std::chrono::steady_clock::now() + kPatience;
  wait([&] {
    return status().airing.next_slot >= kBudget || std::chrono::steady_clock::now() > limit;
  });
  EXPECT_GE(status().airing.next_slot, kBudget);
  TestClock::resume();
}

TEST_F(Towers, OneThatIsBehindSendsNewBlocksBeforeTheSlackOfOldOnes) {
  begin_run({"segments=400", "plan_ahead=120", "spread_ms=15000"});
  start("tower-1");
  wait_until_ready();
  run_start = BootClock::now() - 16s;
  timekeeper.emplace(cluster.loop, operator_network, cluster.layout(), settings.id)
      .start_at(run_start);
  EXPECT_TRUE(wait([&] {
    const Airing airing = status().airing;
    return airing.next_slot + SlotNumber{10} * kBudget < front_of(airing.sent);
  }));
}

TEST_F(Towers, OneThatPlansTooSlowlySkipsToWhatItCanStillAirAndSaysWhy) {
  constexpr std::uint32_t kSegments = 200;
  use_files(kSegments);
  std::vector<Path> files;
  for (std::uint32_t segment = 2; segment < kSegments; ++segment) {
    files.push_back(cluster.root / (std::to_string(segment) + "-0"));
  }
  begin_run({"segments=" + std::to_string(kSegments), "plan_ahead=1", "spread_ms=0"});
  const SlowFiles slow(files, 600ms);
  start("tower-1");
  ASSERT_TRUE(wait([&] { return status().run == settings.id && host.feed.ready(); }));
  go_on_air();

  // It has time for a third of them. Taking the oldest each time, it would air none from 20 on.
  const auto keeps_up = [&] {
    std::vector<std::uint32_t> whole;
    for (std::uint32_t segment = 20; segment < kSegments; ++segment) {
      if (!host.heard.contains(slots_of(segment, segment + 1).begin)) continue;
      if (host.has(slots_of(segment, segment + 1))) whole.push_back(segment);
      if (whole.size() >= 5 && whole.back() - whole[whole.size() - 5] < 30) return true;
    }
    return false;
  };
  const FeedSchedule schedule(settings.scenario);
  RangeSet sent;
  Instant looked_at = BootClock::now();
  // The host drops a bundle that a stall has kept from it until its block was over.
  const auto host_got_all = [&] {
    const RangeSet unheard = sent.without(host.heard);
    int bundles = 0;
    for (const Range range : unheard.ranges()) {
      for (SlotNumber slot = range.begin; slot < range.end; slot = schedule.bundle_of(slot).end) {
        ++bundles;
      }
    }
    return host.heard.without(sent).empty() &&
           bundles <= count_of(host.node, "feed_bundles_expired_total");
  };
  EXPECT_TRUE(wait([&] {
    const Instant before = std::exchange(looked_at, BootClock::now());
    const Airing airing = status().airing;
    if (const RangeSet fresh = airing.sent.without(sent); !fresh.empty()) {
      EXPECT_GT(schedule.air_time(fresh.ranges().front().begin), before - run_start);
      sent.add(fresh);
    }
    const double counted = count("tower_slots_aired_total") + count("tower_slots_late_total") +
                           count("tower_slots_unplanned_total");
    return airing.hindrance.starts_with("cannot plan as fast") && host_got_all() && keeps_up() &&
           counted == static_cast<double>(airing.next_slot);
  }));
  nodes.erase("tower-1");
}

TEST_F(Towers, StayOffAirWhereTheirDiskAndTheStoreDisagree) {
  begin_run();
  Plan on_disk = rival_plan(2);
  ask_store([&] { return store.commit(settings.serial, on_disk, kPatience); });
  ++on_disk.seed;
  make_directory(cluster.root / "tower-1");
  PlanCache(cluster.root / "tower-1").keep(settings, {&on_disk, 1}, 0);

  start("tower-1");
  wait_until_ready();
  go_on_air();
  wait_for_the_end();
  EXPECT_EQ(count("tower_plan_conflicts_total"), 1);
  EXPECT_FALSE(heard_any(slots_of(2, 3)));
  expect_the_stored_plans_on_air();
}

TEST_F(Towers, StayOffAirWhereTheirVideoIsNotThePlannedOne) {
  begin_run();
  Plan other_video = rival_plan(2);
  ++other_video.contents[1].checksum.low;
  ask_store([&] { return store.commit(settings.serial, other_video, kPatience); });

  start("tower-1");
  wait_until_ready();
  go_on_air();
  wait_for_the_end();
  EXPECT_FALSE(heard_any(slots_of(2, 3)));
  EXPECT_TRUE(heard_any(slots_of(3, 5)));
}

TEST_F(Towers, ProposeNoPlanFromABadCopyOfAFileAndTakeItUpOnceItIsRight) {
  use_files(5);
  begin_run();
  write_file(cluster.root / "2-1", std::string(400, '\0'));
  start("tower-1");
  wait_until_ready();
  EXPECT_THAT(status().obstacle, testing::HasSubstr("2-1"));
  EXPECT_THAT(ask_store([&] {
                return store.plans(settings.id, {2, 3}, kPatience).plans;
              }),
              testing::IsEmpty());

  write_file(cluster.root / "2-1", std::string(400, 'v'));
  ASSERT_TRUE(wait([&] { return status().obstacle.empty(); }));
  EXPECT_EQ(count("tower_plans_committed_total"), 5);
}

TEST_F(Towers, EncodeASegmentAgainOnceItsFileIsRight) {
  use_files(5);
  begin_run();
  start("tower-1");
  wait_until_ready();
  nodes.erase("tower-1");
  write_file(cluster.root / "0-1", std::string(400, '\0'));
  start("tower-1");
  ASSERT_TRUE(wait([&] { return count("tower_segments_refused_total") == 1; }));
  EXPECT_THAT(status().obstacle, testing::HasSubstr("0-1"));

  write_file(cluster.root / "0-1", std::string(400, 'v'));
  wait_until_ready();
}

TEST_F(Towers, GiveTheirPlansBackToAStoreThatWasRebuiltWithoutThem) {
  begin_run();
  start("tower-1");
  wait_until_ready();
  const auto stored = [&] { return store.plans(settings.id, {0, 5}, kPatience).plans; };
  const std::vector<Plan> before = ask_store(stored);
  stop_stores();
  for (const Node& node : cluster.layout().with_role(RoleKind::kStore)) {
    remove_all(cluster.root / node.name());
  }
  start_stores();
  ASSERT_TRUE(wait([&] { return count("tower_plans_committed_total") >= 10; }));
  EXPECT_EQ(ask_store(stored), before);
}

// No host is there to keep the time for these two.
class LoneTower : public Towers {
 protected:
  LoneTower() {
    host.node.network.set_cut(true);
    begin_run({"segments=1000"});
    start("tower-1");
    wait_until_ready();
    go_on_air();
  }

  bool airs_again() {
    timekeeper.reset();
    start("tower-1");
    return wait([&] { return count("tower_slots_aired_total") > 0; });
  }
};

TEST_F(LoneTower, TakesTheTimeFromTheStoresMembersAfterARestart) {
  ASSERT_TRUE(wait([&] {
    return nodes.at("store-1")->node.metrics.gauge("clock_doubt_seconds", "").Value() > 0;
  }));
  nodes.erase("tower-1");
  remove_all(cluster.root / "tower-1");
  EXPECT_TRUE(airs_again());
}

TEST_F(LoneTower, TakesTheTimeFromItsDiskAfterEveryNodeHasRestarted) {
  ASSERT_TRUE(wait([&] { return exists(cluster.root / "tower-1" / "run.clock"); }));
  nodes.clear();
  start_stores();
  EXPECT_TRUE(airs_again());
}

TEST_F(Towers, AirNothingThatTheirDiskWouldNotTake) {
  const Path blocked = cluster.root / "tower-1" / "plans.db";
  make_directory(blocked / "in-the-way");
  begin_run({"segments=1000"});
  start("tower-1");
  ASSERT_TRUE(wait([&] { return !status().obstacle.empty(); }));
  EXPECT_THAT(status().obstacle, testing::HasSubstr("plans.db"));
  EXPECT_FALSE(status().ready);

  go_on_air();
  ASSERT_TRUE(wait([&] { return count("tower_slots_unplanned_total") > 0; }));
  EXPECT_TRUE(host.heard.empty());
  std::filesystem::remove_all(blocked);
  EXPECT_TRUE(wait([&] { return !host.heard.empty(); }));
  EXPECT_EQ(status().obstacle, "");
}

TEST_F(Towers, ASecondRunTakesNothingFromTheFirst) {
  begin_run({"segments=2"});
  start("tower-1");
  wait_until_ready();
  go_on_air();
  wait_for_the_end();

  begin_run({"seed=2"});
  wait_until_ready();
  ASSERT_TRUE(wait([&] { return host.runs.back() == settings.id; }));
  EXPECT_FALSE(host.feed.clock());
  go_on_air();
  ASSERT_TRUE(wait([&] { return heard_any(slots_of(2, 5)); }));
  expect_the_stored_plans_on_air();
}

TEST_F(Towers, TakeTheTimeOfTheirOwnRunAloneAndFromNoCollector) {
  begin_run();
  start("tower-1");
  wait_until_ready();
  TestNode collector(cluster, "collector-1");
  Timekeeper wrong_role(cluster.loop, collector.network, cluster.layout(), settings.id);
  Timekeeper wrong_run(cluster.loop, operator_network, cluster.layout(), 1);
  wrong_role.start_at(BootClock::now());
  wrong_run.start_at(BootClock::now());
  ASSERT_TRUE(wait([&] { return count("feed_links_refused_total") >= 3; }));
  EXPECT_FALSE(host.feed.clock());
  EXPECT_EQ(count("tower_slots_aired_total"), 0);
}

}  // namespace
}  // namespace layercast
