#include "cluster/collector/retention.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/collector/reconcile.pb.h"
#include "core/base/error.h"

namespace layercast::inline collector {
namespace {

constexpr const char* kService = "reports/expired";

std::string message_of(const std::set<RunId>& runs) {
  wire::ExpiredRuns message;
  message.mutable_ids()->Add(runs.begin(), runs.end());
  return message.SerializeAsString();
}

std::set<RunId> runs_in(std::string_view bytes) {
  wire::ExpiredRuns message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) return {};
  return {message.ids().begin(), message.ids().end()};
}

}  // namespace

Retention::Retention(const NodeContext& context)
    : file_(context.data_directory / "expired-runs"), worker_(context.loop) {
  // Releases up to 0.4.0 kept a list of their own, which the store's may contradict.
  std::error_code ignored;
  remove(context.data_directory / "collected-runs", ignored);
  try {
    if (exists(file_, ignored)) merge(read_file(file_));
  } catch (const BadInput& unreadable) {
    spdlog::warn("{}", unreadable.what());
  }
  service_ = context.network.serve(kService, [this, &context](std::unique_ptr<Link> link) {
    const bool is_collector =
        context.layout.certified(link->peer(), RoleKind::kCollector) != nullptr;
    if (is_collector || link->peer() == kOperator) adopt(std::move(link));
  });
  for (const Node& node : context.layout.with_role(RoleKind::kCollector)) {
    if (node == context.self) continue;
    peers_.push_back(context.network.dial(
        node, kService, {.received = [this](std::string_view message) { hear(message); }}));
  }
}

void Retention::adopt(std::unique_ptr<Link> link) {
  link->set_handlers({.received = [this](std::string_view message) { hear(message); }});
  link->send(message_of(expired_));
  callers_.remove_if([](const auto& caller) { return !caller->is_open(); });
  callers_.push_back(std::move(link));
}

bool Retention::merge(std::string_view message) {
  const std::size_t before = expired_.size();
  expired_.merge(runs_in(message));
  return expired_.size() > before;
}

void Retention::hear(std::string_view message) {
  if (!merge(message)) return;
  const std::string list = message_of(expired_);
  for (const std::unique_ptr<Link>& caller : callers_) caller->send(list);
  worker_.submit([this, list] {
    try {
      write_file(file_, list);
    } catch (const MachineFailure& failure) {
      spdlog::warn("{}", failure.what());
    }
  });
}

std::set<RunId> ask_expired(Loop& loop, Network& network, const Layout& layout, Duration limit) {
  std::set<RunId> expired;
  std::set<std::uint32_t> heard;
  std::vector<std::unique_ptr<Link>> links;
  for (const Node& node : layout.with_role(RoleKind::kCollector)) {
    const auto received = [&, index = node.index](std::string_view message) {
      expired.merge(runs_in(message));
      heard.insert(index);
    };
    links.push_back(network.dial(node, kService, {.received = received}));
  }
  loop.run_until([&] { return heard.size() > kCollectors / 2; }, limit);
  return expired;
}

void announce_expired(Loop& loop, Network& network, const Layout& layout,
                      std::span<const RunId> runs, Duration limit) {
  const std::set<RunId> news(runs.begin(), runs.end());
  bool noted = false;
  std::list<std::unique_ptr<Link>> links;
  for (const Node& node : layout.with_role(RoleKind::kCollector)) {
    std::unique_ptr<Link>& link = links.emplace_back();
    const auto received = [&](std::string_view message) {
      noted = noted || std::ranges::includes(runs_in(message), news);
    };
    link = network.dial(node, kService,
                        {.opened = [&] { link->send(message_of(news)); }, .received = received});
  }
  loop.run_until([&] { return noted; }, limit);
}

}  // namespace layercast::inline collector
