// Seeded histories on a real store and real collectors, beside what the manual promises of each
// run. The test plays the towers and hosts.
#include "cluster/control/run/collection.h"

#include <gmock/gmock.h>

#include <future>
#include <random>
#include <set>

#include "cluster/collector/catalogue.h"
#include "cluster/collector/fixtures.h"
#include "cluster/control/run/kept_runs.h"
#include "cluster/control/run/listing.h"
#include "cluster/store/member/member.h"
#include "support/stored_run.h"

namespace layercast {
namespace {

constexpr std::uint32_t kSegments = 4;
constexpr std::uint32_t kHalf = kSegments / 2;

// What happens halfway. The last two befall the second host.
enum class Fate { kNothing, kStop, kGoodbye, kSilence };

struct ModelRun {
  RunSettings settings;
  Fate fate = Fate::kNothing;
  std::uint64_t acknowledged = 0;
  bool was_whole = false;
  std::set<RunId> successors;  // The later runs that were whole since.
  // A restored store may keep it for longer than it must.
  bool has_met_a_restore = false;

  bool is_owed() const { return fate == Fate::kSilence; }
  bool is_promised() const { return successors.size() < 4; }
};

class Histories : public testing::TestWithParam<unsigned> {
 protected:
  Histories() {
    start_members();
    for (std::size_t index = 0; index < kCollectors; ++index) start_collector(index);
  }

  void play(Fate fate) {
    const RunId id = runs.size() + 1;
    ModelRun& run = runs[id] = {two_hosts(8, kSegments), fate};
    run.settings.id = id;
    await([&] {
      StoreClient store(cluster_.layout(), cluster_.directory.keys_of(kOperator));
      run.settings.serial = begin_run(store, run.settings, kPatience);
      const StoredRun made_up(run.settings);
      for (std::uint32_t segment = 0; segment < kSegments; ++segment) {
        store.commit(run.settings.serial, made_up.plan(segment), kPatience);
      }
    });
    const std::uint32_t aired = fate == Fate::kStop ? kHalf : kSegments;
    for (std::uint32_t tower = 0; tower < kTowers; ++tower) {
      const std::uint32_t writer = kFirstTowerWriter + tower;
      std::vector reports{seal(Incarnation{id, writer, 1})};
      for (std::uint32_t segment = 0; segment < aired; ++segment) {
        reports.push_back(seal(SendRecord{id, writer, 1, segment, RangeSet({0, 10})}));
      }
      if (aired < kSegments) reports.push_back(mark(id, writer, {.ended_before = aired}));
      if (fate == Fate::kGoodbye) {
        reports.push_back(mark(id, writer, {.last_roll = {{kAllCollectors, RangeSet({0, 1})}}}));
      }
      give(id, "tower-" + std::to_string(tower + 1), reports);
    }
    report(id, 0, {0, aired});
    report(id, 1, {0, fate == Fate::kNothing ? kSegments : kHalf});
    if (fate == Fate::kGoodbye) give(id, "host-2", {mark(id, 1, {.end = {{1, kHalf}}})});
    catalogue_.offer(run.settings);
    Network network(cluster_.loop, cluster_.directory.keys_of(kOperator));
    for (const Instant limit = BootClock::now() + kPatience;
         !ask_catalogue(cluster_.loop, network, cluster_.layout(), {}, kPatience).contains(id);) {
      ASSERT_LT(BootClock::now(), limit);
    }
  }

  void return_silent_host(RunId id) {
    if (runs.at(id).fate != Fate::kSilence) return;
    runs.at(id).fate = Fate::kNothing;
    report(id, 1, {kHalf, kSegments});
  }

  void fetch_afresh(RunId id, bool writes_off) {
    ModelRun& run = runs.at(id);
    const TemporaryDirectory folder;
    RunDirectory directory = RunDirectory::create(folder / "run", run.settings);
    bool was_marked = false;
    await([&] {
      Copy copy;
      const auto look = [&](auto... /*progress*/) { was_marked |= directory.is_partly_copied(); };
      for (const Instant limit = BootClock::now() + kPatience;
           !(copy.whole || copy.of_all_collectors) && BootClock::now() < limit;) {
        copy = fetch(directory, cluster_.directory, {}, look);
      }
      if (writes_off) directory.write_off({0, 1});
      for (bool is_heard = false; !std::exchange(is_heard, true);) {
        declare_collected(directory, copy, cluster_.directory, [&](const std::string& news) {
          is_heard = !news.ends_with("the store does not answer.");
        });
      }
    });
    EXPECT_EQ(on_disk(directory.outcomes_file(), id), run.acknowledged) << "run " << id;
    EXPECT_EQ(was_marked, run.acknowledged > 0);
    EXPECT_FALSE(directory.is_partly_copied());
    if ((run.is_owed() && !writes_off) || !noted_whole_.insert(id).second) return;
    run.was_whole = true;
    for (auto& [earlier, other] : runs) {
      if (earlier < id && other.was_whole) other.successors.insert(id);
    }
  }

  void back_up() {
    members_.clear();
    collectors_[0].reset();
    copy_disks(cluster_.root.path(), backup_.path());
    noted_in_backup_ = noted_whole_;
    start_members();
    start_collector(0);
  }

  // The whole store, and one collector.
  void restore() {
    members_.clear();
    collectors_[0].reset();
    copy_disks(backup_.path(), cluster_.root.path());
    noted_whole_ = noted_in_backup_;
    for (auto& [id, run] : runs) run.has_met_a_restore = true;
    start_members();
    start_collector(0);
  }

  void check() {
    for (const auto& [id, run] : runs) {
      if (!run.is_promised() && run.has_met_a_restore) continue;
      const std::uint64_t wanted = run.is_promised() ? run.acknowledged : 0;
      for (const std::optional<RunningCollector>& collector : collectors_) {
        const Path file = collector->context.data_directory / kReportsFile;
        ASSERT_TRUE(eventually([&, id = id] { return on_disk(file, id) == wanted; }))
            << "run " << id << " should have " << wanted << " reports";
      }
    }
    const std::vector listed = await([&] { return Listing(cluster_.directory, kPatience).runs(); });
    for (const auto& [id, run] : runs) {
      if (!run.is_promised() && run.has_met_a_restore) continue;
      EXPECT_EQ(std::ranges::count(listed, id, &KeptRun::id) > 0, run.is_promised())
          << "run " << id;
    }
  }

  std::map<RunId, ModelRun> runs;

 private:
  struct RunningMember : TestNode {
    using TestNode::TestNode;
    std::unique_ptr<Role> role = start_store(context);
  };

  static Report mark(RunId id, std::uint32_t writer, const Incarnation::Mark& mark) {
    return seal(Incarnation{.run = id, .host = writer, .id = 2, .mark = mark, .number = 0});
  }

  static std::uint64_t on_disk(const Path& file, RunId id) {
    return count(ReportStore(file, ReportStore::Access::kReadOnly).holdings(id));
  }

  static void copy_disks(const Path& from, const Path& to) {
    for (const char* name : {"store-1", "store-2", "store-3", "collector-1"}) {
      remove_all(to / name);
      if (exists(from / name))
        copy(from / name, to / name, std::filesystem::copy_options::recursive);
    }
  }

  bool eventually(const std::function<bool()>& holds) {
    for (const Instant limit = BootClock::now() + kPatience; !holds();) {
      if (BootClock::now() > limit) return false;
      cluster_.loop.run_until([] { return false; }, std::chrono::milliseconds(2));
    }
    return true;
  }

  template <typename Blocking>
  std::invoke_result_t<Blocking> await(Blocking blocking) {
    auto result = std::async(std::launch::async, blocking);
    while (!eventually([&] { return result.wait_for(Duration{}) == std::future_status::ready; })) {
    }
    return result.get();
  }

  void start_members() {
    for (const Node& node : cluster_.layout().with_role(RoleKind::kStore)) {
      members_.emplace_back(cluster_, node.name());
    }
    for (const RunningMember& member : members_) {
      EXPECT_TRUE(eventually([&] { return member.role->status().ready; }));
    }
  }

  void start_collector(std::size_t index) {
    collectors_[index].emplace(cluster_, "collector-" + std::to_string(index + 1));
    if (!collectors_.back()) return;
    EXPECT_TRUE(eventually([&] { return collectors_[index]->role->status().ready; }));
  }

  void report(RunId id, std::uint32_t host, Range segments) {
    std::vector<Report> reports;
    if (segments.begin == 0) {
      reports.push_back(
          seal(Incarnation{.run = id, .host = host, .id = 1, .run_segments = kSegments}));
    }
    for (std::uint32_t segment = segments.begin; segment < segments.end; ++segment) {
      reports.push_back(seal(Batch{id, host, 1, segment, std::vector(4, kBothLayers)}));
    }
    give(id, "host-" + std::to_string(host + 1), reports);
  }

  void give(RunId id, const std::string& name, const std::vector<Report>& reports) {
    Network network(cluster_.loop, cluster_.directory.keys_of(name));
    for (const Node& collector : cluster_.layout().with_role(RoleKind::kCollector)) {
      std::size_t stored = 0;
      std::unique_ptr<Link> link;
      const auto received = [&](std::string_view bytes) {
        stored = std::get<Receipt>(parse_report_message(bytes)).stored.size();
      };
      link = network.dial(
          collector, kGiveService,
          {.opened = [&] { link->send(serialize(Delivery{reports})); }, .received = received});
      EXPECT_TRUE(eventually([&] { return stored == reports.size(); }));
    }
    runs.at(id).acknowledged += reports.size();
  }

  TestCluster cluster_{2};
  TemporaryDirectory backup_;
  std::list<RunningMember> members_;
  std::array<std::optional<RunningCollector>, kCollectors> collectors_;
  TestNode tower_{cluster_, "tower-1"};
  CatalogueLinks catalogue_{tower_.context};
  std::set<RunId> noted_whole_;
  std::set<RunId> noted_in_backup_;
};

TEST_P(Histories, EveryAcknowledgedReportCanBeFetchedUntilFourLaterRunsAreWhole) {
  std::mt19937 random(GetParam());
  const auto any_promised = [&] {
    for (;;) {
      const RunId id = 1 + random() % runs.size();
      if (runs.at(id).is_promised()) return id;
    }
  };
  for (int step = 0; step < 24 && !HasFailure(); ++step) {
    const unsigned drawn = step == 0 ? 0 : random() % 16;
    SCOPED_TRACE(testing::Message() << "step " << step << " drew " << drawn);
    if (drawn < 9) {
      play(static_cast<Fate>(random() % 4));
      if (drawn < 7) fetch_afresh(runs.size(), false);
    } else if (drawn < 13) {
      fetch_afresh(any_promised(), drawn < 11);
    } else if (drawn == 13) {
      return_silent_host(any_promised());
    } else if (drawn == 14) {
      back_up();
    } else {
      restore();
    }
    check();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Histories, testing::Range(0U, 2U));

}  // namespace
}  // namespace layercast
