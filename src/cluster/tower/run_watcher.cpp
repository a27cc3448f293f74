#include "cluster/tower/run_watcher.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <utility>

#include "cluster/feed/timing.h"

namespace layercast::inline tower {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLimit = 1s;

}  // namespace

struct RunWatcher::Query {
  Instant asked_at;
  RunId run = 0;
  bool in_doubt = false;
  std::optional<RunNews> news;
  // The store's run, if it was begun after this one, whatever its serial.
  std::optional<RunSettings> successor;
};

RunWatcher::RunWatcher(const NodeContext& context, KnownRun& run, const TimeLinks& peers)
    : loop_(context.loop),
      run_(run),
      peers_(peers),
      failures_(context.metrics.counter("tower_run_queries_failed_total",
                                        "Times that the store did not say what the run is")),
      store_(context.layout, context.keys, &context.network),
      timer_(loop_.after(0s, [this] { ask(); })),
      worker_(loop_) {}

void RunWatcher::review(Instant now) {
  if (now - std::exchange(reviewed_at_, now) > kLinkTimeout) woke_at_ = now;
  const bool is_named = named_ == run_.id() && now - named_at_ < kLinkTimeout;
  run_.set_in_doubt(!is_named && !peers_.is_run_shared(woke_at_), now);
}

void RunWatcher::ask() {
  const auto query = std::make_shared<Query>(Query{BootClock::now(), run_.id(), run_.in_doubt()});
  const auto job = [this, query, known = run_.serial()] {
    try {
      RunNews news = store_.news_for(known, kLimit);
      if (query->in_doubt && news.begun > 0 && news.begun <= known && news.latest != query->run) {
        query->successor = store_.newer_run(news.begun - 1, kLimit);
      }
      query->news = std::move(news);
    } catch (const MachineFailure&) {
      failures_.Increment();
    }
  };
  worker_.submit(job, [this, query] {
    if (query->news) take(*query);
    const Duration gap = run_.under_way(BootClock::now()) ? kSilence : kBeat;
    timer_ = loop_.after(gap, [this] { ask(); });
  });
}

void RunWatcher::take(Query& query) {
  heard_at_ = BootClock::now();
  review(heard_at_);
  named_at_ = query.asked_at;
  named_.reset();
  if (query.news->latest == query.run) {
    named_ = query.run;
  } else if (query.news->newer) {
    named_ = query.news->newer->id;
    run_.offer(std::move(*query.news->newer));
  } else if (query.successor && query.successor->id != query.run && query.run == run_.id() &&
             run_.in_doubt()) {
    spdlog::warn("leaving run {:016x}, which the store has lost", query.run);
    named_ = query.successor->id;
    run_.take(std::move(*query.successor));
  }
  review(heard_at_);
}

}  // namespace layercast::inline tower
