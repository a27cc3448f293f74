#include "cluster/feed/time_links.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/feed/timing.h"

namespace layercast::inline feed {
namespace {

// Drift adds 12 ms of doubt to the saved time meanwhile.
constexpr Duration kSavePeriod = std::chrono::seconds(30);

}  // namespace

TimeLinks::TimeLinks(const NodeContext& context, KnownRun& run)
    : context_(context),
      run_(run),
      service_(context.network.serve(
          kTimeService, [this](std::unique_ptr<Link> link) { accept(std::move(link)); })) {
  if (context.self.role != RoleKind::kTower) return;
  on_disk_ = load_clock(context.data_directory);
  disk_worker_.emplace(context.loop);
  for (const Node& node : context.layout.nodes) {
    const bool keeps_time = node.role == RoleKind::kTower || node.role == RoleKind::kStore;
    if (!keeps_time || node == context.self) continue;
    dialled_.emplace_back(run, context.metrics, context.network.dial(node, kTimeService, {}),
                          FeedLink::Peer::kParent);
  }
}

void TimeLinks::accept(std::unique_ptr<Link> link) {
  const bool from_tower = context_.layout.certified(link->peer(), RoleKind::kTower) != nullptr;
  if (!from_tower && link->peer() != kOperator) {
    return refused_feed_links(context_.metrics).Increment();
  }
  // The other tower is asked on the link that this one dialled.
  const bool dialled_too = from_tower && context_.self.role == RoleKind::kTower;
  accepted_.emplace_back(run_, context_.metrics, std::move(link),
                         dialled_too ? FeedLink::Peer::kChild : FeedLink::Peer::kParent);
}

void TimeLinks::tend(Instant now) {
  accepted_.remove_if([](const FeedLink& link) { return !link.link().is_open(); });
  // A tower calls this for every bundle, and a beat may come a little early.
  const bool needs_peers = now >= peers_asked_at_ + kBeat * 3 / 4 && run_.needs_seconding(now);
  if (needs_peers) peers_asked_at_ = now;
  for (FeedLink& link : dialled_) needs_peers ? link.ask_time(now) : link.tend(now);
  for (FeedLink& link : accepted_) link.tend(now);
  if (disk_worker_) tend_disk(now);
}

void TimeLinks::ask_time(Instant now) {
  for (FeedLink& link : accepted_) link.ask_time(now);
}

bool TimeLinks::is_run_shared(Instant since) const {
  const auto shares = [since](const FeedLink& link) {
    return link.shares_run() && link.link().connected_at() >= since;
  };
  return std::ranges::any_of(dialled_, shares) || std::ranges::any_of(accepted_, shares);
}

bool TimeLinks::has_operator() const {
  return std::ranges::any_of(accepted_, [](const FeedLink& link) {
    return link.shares_run() && link.link().peer() == kOperator;
  });
}

void TimeLinks::tend_disk(Instant now) {
  const bool is_saved = on_disk_ && on_disk_->run == run_.timed().id;
  if (!run_.kept_clock()) {
    if (!is_saved || !run_.lacks_time_source(now, kWaitBeforeDisk)) return;
    const RunClock& saved = on_disk_->clock;
    return run_.learn({now, saved.at_least(now), saved.at_most(now)}, now,
                      {.rank = TimeRank::kHearsay});
  }
  if (saving_ || (is_saved && (now < next_save_ || !run_.under_way(now)))) return;
  on_disk_ = {run_.timed().id, *run_.kept_clock()};
  next_save_ = now + kSavePeriod;
  saving_ = true;
  const auto save = [directory = context_.data_directory, saved = *on_disk_] {
    try {
      save_clock(directory, saved);
    } catch (const Error& error) {
      spdlog::warn("the run time is not on disk: {}", error.what());
    }
  };
  disk_worker_->submit(save, [this] { saving_ = false; });
}

}  // namespace layercast::inline feed
