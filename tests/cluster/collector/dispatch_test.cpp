// Stand-ins' messages on the real links, between reporters and collectors.
#include "cluster/collector/catalogue.h"
#include "cluster/collector/fixtures.h"
#include "cluster/standins/stand_in.h"
#include "os/random_id.h"
#include "support/stored_run.h"

namespace layercast {
namespace {

// A host with no receivers, which has the time for every phone.
struct BeatingHost : RunningReporter {
  BeatingHost(TestCluster& cluster, std::uint32_t number, const RunSettings& settings)
      : RunningReporter(cluster, "host-" + std::to_string(number + 1)),
        homes(homes_of(settings)),
        state(homes, number, random_id(), kSpeed, BootClock::now()),
        beats(cluster.loop.every(StandInRules().beat, [this] {
          state.note_speed(kSpeed, BootClock::now());
          beat();
        })) {
    state.set_able(true, BootClock::now());
    reporter->on_stand_in([this](const StandInMessage& message) {
      if (const auto* vouch = std::get_if<Vouch>(&message)) {
        vouched_by |= 1U << vouch->collector;
        reporter->send_stand_in(message);
      } else if (state.obey(std::get<GuestOrder>(message), BootClock::now())) {
        beat();
      }
    });
  }

  void beat() { reporter->send_stand_in(state.beat(BootClock::now())); }

  static constexpr std::uint32_t kSpeed = 100;
  const Homes homes;
  StandIn state;
  CollectorSet vouched_by = 0;
  Subscription beats;
};

class Dispatching : public Collectors {
 protected:
  Dispatching() {
    settings.stand_ins = true;
    start_all();
    catalogue.offer(settings);
  }

  RunSettings settings = two_hosts();
  TestNode tower{cluster, "tower-1"};
  CatalogueLinks catalogue{tower.context};
};

TEST_F(Dispatching, MovesALostHostsPhonesAndSendsThemHome) {
  const BeatingHost first(cluster, 0, settings);
  std::optional<BeatingHost> second(std::in_place, cluster, 1, settings);
  ASSERT_TRUE(eventually([&] { return first.vouched_by == 0b111 && second->vouched_by == 0b111; }));

  second.reset();
  GuestSeats lost;
  lost.add(SeatStretch{1, {0, 4}});
  EXPECT_TRUE(eventually([&] { return first.state.guests() == lost; }));

  second.emplace(cluster, 1, settings);
  EXPECT_TRUE(eventually([&] { return first.state.guests().empty(); }));
}

// Q107
TEST_F(Dispatching, GivesGuestsToAHostThatRunsTwice) {
  collectors[1].reset();
  collectors[2].reset();
  const BeatingHost first(cluster, 0, settings);
  std::optional<BeatingHost> second(std::in_place, cluster, 1, settings);
  ASSERT_TRUE(eventually([&] { return first.vouched_by != 0 && second->vouched_by != 0; }));
  Caller twin(cluster, "host-1", kGiveService);
  HostBeat beat = first.state.beat(BootClock::now());
  ++beat.incarnation;
  const Subscription again = cluster.loop.every(StandInRules().review, [&] {
    beat.host_time = BootClock::now();
    twin.link->send(serialize(StandInBytes{serialize(beat)}));
  });
  ASSERT_TRUE(eventually([&] { return twin.heard.size() > 3; }));

  second.reset();
  const auto gives_guests = [](const ReportMessage& one) {
    const StandInMessage message = parse_stand_in_message(std::get<StandInBytes>(one).bytes);
    const auto* order = std::get_if<GuestOrder>(&message);
    return order != nullptr && order->guests.count() == 4;
  };
  EXPECT_TRUE(eventually([&] { return std::ranges::any_of(twin.heard, gives_guests); }));
}

TEST_F(Dispatching, GoesOnInAnyOneCollectorThatHasRestarted) {
  const BeatingHost first(cluster, 0, settings);
  collectors[0].reset();
  collectors[1].reset();
  collectors[2].reset();
  start(2);
  EXPECT_TRUE(eventually([&] { return first.state.guests().count() == 4; }));
}

TEST_F(Dispatching, StoresThePreviewOfAHostThatFallsSilentAndPassesItOn) {
  BeatingHost host(cluster, 0, settings);
  host.reporter->begin(kRun, 0, 0);
  ASSERT_TRUE(eventually([&] { return host.vouched_by == 0b111; }));
  host.reporter->send_preview(batch_of(4));
  const auto has_it = [&](std::size_t collector) {
    return std::ranges::any_of(records_in(file_of(collector)), [](const Incarnation& record) {
      return record.mark && record.mark->preview &&
             record.mark->preview->outcomes == batch_of(4).outcomes;
    });
  };
  // Its beats are of another incarnation than its reports, and so are no sign of that one's life.
  EXPECT_TRUE(eventually([&] { return has_it(0) && has_it(1) && has_it(2); }));
}

TEST_F(Dispatching, APreviewOutlivesTheCollectorWhoseTurnItWas) {
  BeatingHost host(cluster, 0, settings);
  host.reporter->begin(kRun, 0, 0);
  ASSERT_TRUE(eventually([&] { return host.vouched_by == 0b111; }));
  host.reporter->send_preview(batch_of(3));
  collectors[0].reset();
  EXPECT_TRUE(eventually([&] {
    return std::ranges::any_of(records_in(file_of(1)), [](const Incarnation& record) {
      return record.mark && record.mark->preview;
    });
  }));
}

TEST_F(Dispatching, DropsTheLinkOfATowerThatBeatsOrAHostThatOrders) {
  const std::map<std::string, StandInMessage> wrong{{"tower-2", HostBeat{.run = settings.id}},
                                                    {"host-2", GuestOrder{.run = settings.id}}};
  for (const auto& one : wrong) {
    Caller caller(cluster, one.first, kGiveService);
    const Subscription again = cluster.loop.every(StandInRules().review, [&] {
      caller.link->send(serialize(StandInBytes{serialize(one.second)}));
    });
    EXPECT_TRUE(eventually([&] { return caller.closings > 0; })) << one.first;
  }
}

}  // namespace
}  // namespace layercast
