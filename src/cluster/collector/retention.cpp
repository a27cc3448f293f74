#include "cluster/collector/retention.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <set>

#include "cluster/collector/reconcile.pb.h"
#include "core/base/error.h"

namespace layercast::inline collector {
namespace {

constexpr const char* kService = "reports/collected";
// A run that an old disk brings back after so many more is kept, like one never collected.
constexpr std::size_t kRunsRemembered = 1000;

void add(wire::CollectedRuns& list, std::uint64_t time, RunId id) {
  wire::CollectedRuns::Run& run = *list.add_runs();
  run.set_time(time);
  run.set_id(id);
}

}  // namespace

Retention::Retention(const NodeContext& context)
    : file_(context.data_directory / "collected-runs"), worker_(context.loop) {
  if (exists(file_)) merge(read_file(file_));
  service_ = context.network.serve(kService, [this, &context](std::unique_ptr<Link> link) {
    const Node* node = context.layout.find(link->peer());
    const bool is_collector = node != nullptr && node->role == RoleKind::kCollector;
    if (is_collector || link->peer() == kOperator) adopt(std::move(link));
  });
  for (const Node& node : context.layout.with_role(RoleKind::kCollector)) {
    if (node == context.self) continue;
    peers_.push_back(context.network.dial(
        node, kService, {.received = [this](std::string_view message) { hear(message); }}));
  }
}

bool Retention::has_expired(RunId run) const {
  const auto kept = std::prev(collected_.end(), std::min(collected_.size(), kCollectedRunsKept));
  return std::any_of(collected_.begin(), kept, [&](const auto& one) { return one.second == run; });
}

void Retention::adopt(std::unique_ptr<Link> link) {
  link->set_handlers({.received = [this](std::string_view message) { hear(message); }});
  link->send(message());
  callers_.remove_if([](const auto& caller) { return !caller->is_open(); });
  callers_.push_back(std::move(link));
}

bool Retention::merge(std::string_view message) {
  wire::CollectedRuns list;
  if (!list.ParseFromArray(message.data(), message.size())) return false;
  const auto before = collected_;
  for (const wire::CollectedRuns::Run& run : list.runs()) collected_.emplace(run.time(), run.id());
  // Each run stands once, at its first time.
  std::erase_if(collected_, [seen = std::set<RunId>()](const auto& one) mutable {
    return !seen.insert(one.second).second;
  });
  while (collected_.size() > kRunsRemembered) collected_.erase(collected_.begin());
  return collected_ != before;
}

void Retention::hear(std::string_view message) {
  if (!merge(message)) return;
  const std::string list = this->message();
  for (const std::unique_ptr<Link>& caller : callers_) caller->send(list);
  worker_.submit([this, list] {
    try {
      write_file(file_, list);
    } catch (const MachineFailure& failure) {
      spdlog::warn("{}", failure.what());
    }
  });
}

std::string Retention::message() const {
  wire::CollectedRuns list;
  for (const auto& [time, id] : collected_) add(list, time, id);
  return list.SerializeAsString();
}

void announce_collected(Loop& loop, Network& network, const Layout& layout, RunId run,
                        Duration limit) {
  wire::CollectedRuns news;
  add(news, std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1),
      run);
  bool noted = false;
  std::list<std::unique_ptr<Link>> links;
  for (const Node& node : layout.with_role(RoleKind::kCollector)) {
    std::unique_ptr<Link>& link = links.emplace_back();
    const auto received = [&](std::string_view message) {
      wire::CollectedRuns list;
      list.ParseFromArray(message.data(), message.size());
      noted = noted || std::ranges::count(list.runs(), run, &wire::CollectedRuns::Run::id) > 0;
    };
    link = network.dial(
        node, kService,
        {.opened = [&] { link->send(news.SerializeAsString()); }, .received = received});
  }
  loop.run_until([&] { return noted; }, limit);
}

}  // namespace layercast::inline collector
