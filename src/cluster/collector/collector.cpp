#include "cluster/collector/collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <optional>
#include <vector>

#include "cluster/collector/catalogue.h"
#include "cluster/collector/dispatch.h"
#include "cluster/collector/exchange.h"
#include "cluster/collector/reporter.h"
#include "cluster/collector/retention.h"
#include "cluster/collector/roll_call.h"
#include "results/storage/run_directory.h"

namespace layercast::inline collector {
namespace {

using namespace std::chrono_literals;

// Collectors get nearly everything from the hosts, while the operator has no other source.
constexpr Duration kCollectorOfferPeriod = 2s;
constexpr Duration kOperatorOfferPeriod = 200ms;
constexpr std::size_t kReportsPerDelivery = 4096;

constexpr Duration kReviewPeriod = 100ms;
constexpr Duration kScrubPeriod = 5s;

// A witness that reads too slowly is dropped.
constexpr std::size_t kMaxWitnessBacklog = std::size_t{16} << 20;

class Collector final : public Role {
 public:
  explicit Collector(const NodeContext& context)
      : context_(context),
        archive_(
            context.loop, context.data_directory / kReportsFile, [this] { start_over(); },
            Archive::RoomToErase::kKept),
        reviews_(context.loop.every(kReviewPeriod, [this] { review(); })),
        scrubs_(context.loop.every(kScrubPeriod, [this] {
          archive_.scrub();
          catalogue_.tidy();
        })) {}

  RoleStatus status() const override {
    RoleStatus status{.ready = archive_.is_open() && caught_up_, .trouble = archive_.trouble()};
    if (!status.ready && status.trouble.empty()) status.trouble = "it is catching up";
    return status;
  }

 private:
  void start_over() {
    services_.clear();
    writers_.clear();
    supervisors_.clear();
    callers_.clear();
    witnesses_.clear();
    peers_.clear();
    caught_up_ = false;
    started_ = BootClock::now();
    roll_.emplace(context_);
    serve(kGiveService, &Collector::accept_giver);
    serve(kSupervisorService, &Collector::accept_supervisor);
    serve(kStopService, &Collector::accept_stop);
    serve(kTakeService, &Collector::accept_taker);
    serve(kWitnessService, &Collector::accept_witness);
    for (const Node& node : context_.layout.with_role(RoleKind::kCollector)) {
      if (node.index == context_.self.index) continue;
      peers_.push_back(std::make_unique<Taker>(
          archive_, context_.network.dial(node, kTakeService, {}),
          Taker::Options{.answered = [this](const ReportMessage& answer) { count(answer); },
                         .has_expired = has_expired_}));
    }
  }

  void serve(const char* service, void (Collector::*accept)(std::unique_ptr<Link>)) {
    services_.push_back(context_.network.serve(
        service, [this, accept](std::unique_ptr<Link> link) { (this->*accept)(std::move(link)); }));
  }

  void accept_giver(std::unique_ptr<Link> link) {
    const Node* node = context_.layout.certified(link->peer());
    const auto writer = node != nullptr ? writer_number(*node) : std::nullopt;
    if (!writer) return turn_away(*link);
    // A tower names only the collectors that answer it without a break.
    if (node->role == RoleKind::kTower) link->retransmit_eagerly();
    Taker& taker = *writers_.emplace(*writer, take_from(*writer, std::move(link)))->second;
    if (node->role == RoleKind::kHost) {
      taker.on_stand_in([this, &taker, host = node->index](StandInMessage message) {
        dispatch_.hear(host, std::move(message), /*gets_orders=*/&taker == link_to(host));
      });
    }
  }

  // An older link may be one that the host has given up, or that of another process under its name.
  Taker* link_to(std::uint32_t host) const {
    const auto [first, last] = writers_.equal_range(host);
    return first == last ? nullptr : std::prev(last)->second.get();
  }

  void send_to_host(const MessageToHost& one) {
    if (Taker* taker = link_to(one.host)) taker->send_stand_in(one.message);
  }

  void accept_supervisor(std::unique_ptr<Link> link) {
    // The operator supervises the nodes of a run on one machine.
    if (link->peer() != kOperator && context_.layout.certified(link->peer()) == nullptr) {
      return turn_away(*link);
    }
    supervisors_.push_back(take_from(kSupervisorWriter, std::move(link)));
  }

  // `stop` records a run's end for towers that cannot.
  void accept_stop(std::unique_ptr<Link> link) {
    if (link->peer() != kOperator) return turn_away(*link);
    supervisors_.push_back(take_from(kFirstTowerWriter, std::move(link)));
  }

  std::unique_ptr<Taker> take_from(std::uint32_t writer, std::unique_ptr<Link> link) {
    const auto answered = [this](const ReportMessage& answer) {
      count(answer);
      show_witnesses(answer);
    };
    return std::make_unique<Taker>(
        archive_, std::move(link),
        Taker::Options{.host = writer, .answered = answered, .has_expired = has_expired_});
  }

  void accept_taker(std::unique_ptr<Link> link) {
    const bool is_operator = link->peer() == kOperator;
    if (!is_operator && context_.layout.certified(link->peer(), RoleKind::kCollector) == nullptr)
      return turn_away(*link);
    if (!archive_.is_open() || (is_operator && !caught_up_)) return;  // It will dial again.
    const Duration period = is_operator ? kOperatorOfferPeriod : kCollectorOfferPeriod;
    callers_.push_back(std::make_unique<Giver>(context_.loop, archive_, std::move(link),
                                               Giver::Options{period, kReportsPerDelivery}));
  }

  void accept_witness(std::unique_ptr<Link> link) {
    if (link->peer() != kOperator) return turn_away(*link);
    witnesses_.push_back(std::move(link));
  }

  void turn_away(const Link& link) {
    spdlog::warn("{} asked for a service that is not for its role", link.peer());
    turned_away_.Increment();
  }

  void count(const ReportMessage& answer) {
    if (const auto* receipt = std::get_if<Receipt>(&answer)) {
      stored_.Increment(static_cast<double>(receipt->stored.size()));
      refused_.Increment(static_cast<double>(receipt->refused.size()));
    }
  }

  void show_witnesses(const ReportMessage& answer) {
    for (const std::unique_ptr<Link>& witness : witnesses_) {
      witness->send(serialize(answer));
      if (witness->backlog() > kMaxWitnessBacklog) witness->drop();
    }
  }

  // A link that has closed is dropped only once it has been on a roll.
  void call_the_roll() {
    RangeSet heard;
    for (const auto& [writer, link] : writers_) heard.add(Range::only(writer));
    if (roll_) roll_->call(std::move(heard));
    for (auto entry = writers_.begin(); entry != writers_.end();) {
      const std::uint32_t writer = entry->first;
      if (entry->second->is_open()) {
        ++entry;
      } else {
        entry = writers_.erase(entry);
        if (!writers_.contains(writer)) dispatch_.lose(writer);
      }
    }
  }

  void review() {
    call_the_roll();
    const auto closed = [](const auto& link) { return !link->is_open(); };
    std::erase_if(supervisors_, closed);
    std::erase_if(callers_, closed);
    std::erase_if(witnesses_, closed);
    const auto& runs = archive_.held().runs;
    if (const auto old =
            std::ranges::find_if(runs, has_expired_, [](const auto& run) { return run.first; });
        old != runs.end()) {
      archive_.erase(old->first);
    }
    archive_.try_the_disk();
    disk_failing_.Set(archive_.trouble().empty() ? 0 : 1);
    if (!caught_up_ && archive_.is_open() && has_all_within_reach()) {
      spdlog::info("caught up with the collectors within reach");
      caught_up_ = true;
    }
  }

  // To wait for a peer out of reach, or for a disk that takes nothing, could hide the last copy of
  // a report. To answer without them is safe: what is missing shows as unreported.
  bool has_all_within_reach() const {
    if (!archive_.trouble().empty()) return true;
    const bool waited = BootClock::now() - started_ > kLinkTimeout;
    return std::ranges::all_of(peers_, [&](const std::unique_ptr<Taker>& peer) {
      return peer->has_caught_up() || (waited && !peer->is_open());
    });
  }

  const NodeContext context_;
  Counter& stored_ = context_.metrics.counter("collector_reports_stored_total",
                                              "Reports synced and answered for, repeats included");
  Counter& refused_ = context_.metrics.counter("collector_reports_refused_total",
                                               "Reports that were damaged, foreign or in conflict");
  Counter& turned_away_ = context_.metrics.counter("collector_links_turned_away_total",
                                                   "Links that asked for another role's service");
  Gauge& disk_failing_ =
      context_.metrics.gauge("collector_disk_failing", "1 while reports cannot be stored");

  Retention retention_{context_};
  const std::function<bool(RunId)> has_expired_ =
      std::bind_front(&Retention::has_expired, &retention_);
  Archive archive_;
  Instant started_;
  bool caught_up_ = false;
  Catalogue catalogue_{context_, retention_,
                       [this] { return status().ready ? &archive_.held() : nullptr; }};
  Dispatch dispatch_{context_, catalogue_, archive_,
                     [this](const MessageToHost& one) { send_to_host(one); }};
  std::vector<std::unique_ptr<Taker>> peers_;
  std::multimap<std::uint32_t, std::unique_ptr<Taker>> writers_;
  std::vector<std::unique_ptr<Taker>> supervisors_;
  std::vector<std::unique_ptr<Giver>> callers_;
  std::optional<RollCall> roll_;  // Only while writers can get a link.
  std::vector<std::unique_ptr<Link>> witnesses_;
  std::vector<Subscription> services_;
  Subscription reviews_;
  Subscription scrubs_;
};

}  // namespace

std::unique_ptr<Role> start_collector(const NodeContext& context) {
  return std::make_unique<Collector>(context);
}

}  // namespace layercast::inline collector
