#include "cluster/collector/catalogue.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "cluster/collector/reconcile.pb.h"
#include "results/format/envelope.h"

namespace layercast::inline collector {
namespace {

constexpr const char* kService = "reports/settings";

// Empty if it is malformed.
wire::CatalogueMessage parse(std::string_view bytes) {
  wire::CatalogueMessage message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) message.Clear();
  return message;
}

void say_held(Link& link, const WrappedSettings& runs, const Inventory* only_of = nullptr) {
  wire::CatalogueMessage message;
  for (const auto& [run, bytes] : runs) {
    if (only_of == nullptr || only_of->runs.contains(run)) message.add_held(run);
  }
  link.send(message.SerializeAsString());
}

void ask_for(Link& link, RunId run) {
  wire::CatalogueMessage message;
  message.add_wanted(run);
  link.send(message.SerializeAsString());
}

void give_wanted(Link& link, const wire::CatalogueMessage& request, const WrappedSettings& runs) {
  for (const RunId run : request.wanted()) {
    if (!runs.contains(run)) continue;
    wire::CatalogueMessage message;
    message.set_run(run);
    message.set_settings(runs.at(run));
    link.send(message.SerializeAsString());
  }
}

// Without the damaged ones.
WrappedSettings read_folder(const Path& folder) {
  WrappedSettings runs;
  std::error_code absent;
  for (const auto& file : std::filesystem::directory_iterator(folder, absent)) {
    if (file.path().has_extension()) continue;
    try {
      Report one{{std::strtoull(file.path().filename().c_str(), nullptr, 16)}, read_file(file)};
      if (is_whole(one)) runs[one.key.run] = std::move(one.bytes);
    } catch (const Error& unreadable) {
      spdlog::warn("{}", unreadable.what());
    }
  }
  return runs;
}

Path file_of(RunId run, const Path& folder) { return folder / fmt::format("{:016x}", run); }

void update_folder(const Path& folder, const WrappedSettings& runs,
                   std::span<const RunId> expired) {
  std::error_code ignored;
  for (const RunId run : expired) remove(file_of(run, folder), ignored);
  try {
    const WrappedSettings sound = read_folder(folder);
    for (const auto& [run, bytes] : runs) {
      if (sound.contains(run)) continue;
      make_directory(folder);
      write_file(file_of(run, folder), bytes);
    }
  } catch (const std::runtime_error& failure) {
    spdlog::debug("{}", failure.what());  // The archive names a failing disk.
  }
}

}  // namespace

Catalogue::Catalogue(const NodeContext& context, const Retention& retention, Reports reports)
    : layout_(context.layout),
      retention_(retention),
      reports_(std::move(reports)),
      folder_(context.data_directory / "run-settings"),
      runs_(read_folder(folder_)),
      worker_(context.loop),
      service_(context.network.serve(kService, std::bind_front(&Catalogue::accept, this))) {
  for (const Node& node : layout_.with_role(RoleKind::kCollector)) {
    if (node.index <= context.self.index) continue;
    Link& link = *dialled_.emplace_back(context.network.dial(node, kService, {}));
    link.set_handlers(handlers_for(link));
  }
}

LinkHandlers Catalogue::handlers_for(Link& link) {
  return {.opened = [this, &link] { say_held(link, runs_); },
          .received = [this, &link](std::string_view bytes) { hear(link, bytes); }};
}

void Catalogue::accept(std::unique_ptr<Link> link) {
  const Node* node = layout_.certified(link->peer());
  const bool is_operator = link->peer() == kOperator;
  const bool is_peer =
      node != nullptr && (node->role == RoleKind::kCollector || node->role == RoleKind::kTower);
  if (is_operator ? reports_() == nullptr : !is_peer) return;
  link->set_handlers(handlers_for(*link));
  say_held(*link, runs_, is_operator ? reports_() : nullptr);
  callers_.remove_if([](const auto& caller) { return !caller->is_open(); });
  callers_.push_back(std::move(link));
}

bool Catalogue::lacks(RunId run) const {
  return !runs_.contains(run) && !retention_.has_expired(run);
}

void Catalogue::hear(Link& link, std::string_view bytes) {
  const wire::CatalogueMessage message = parse(bytes);
  give_wanted(link, message, runs_);
  for (const RunId run : message.held()) {
    if (lacks(run)) ask_for(link, run);
  }
  if (!lacks(message.run()) || !is_whole({{message.run()}, message.settings()})) return;
  runs_[message.run()] = message.settings();
  for (const auto* links : {&dialled_, &callers_}) {
    for (const std::unique_ptr<Link>& other : *links) {
      if (other->peer() != kOperator) say_held(*other, runs_);
    }
  }
  writing_ = false;
  tidy();
}

void Catalogue::tidy() {
  if (std::exchange(writing_, true)) return;
  std::vector<RunId> expired;
  for (const auto& [run, bytes] : runs_) {
    if (retention_.has_expired(run)) expired.push_back(run);
  }
  for (const RunId run : expired) runs_.erase(run);
  worker_.submit([this, runs = runs_, expired] { update_folder(folder_, runs, expired); },
                 [this] { writing_ = false; });
}

CatalogueLinks::CatalogueLinks(const NodeContext& context) {
  for (const Node& node : context.layout.with_role(RoleKind::kCollector)) {
    Link& link = *links_.emplace_back(context.network.dial(node, kService, {}));
    link.set_handlers(
        {.opened = [this, &link] { say_held(link, run_); },
         .received = [this,
                      &link](std::string_view bytes) { give_wanted(link, parse(bytes), run_); }});
  }
}

void CatalogueLinks::offer(const RunSettings& settings) {
  if (settings.blank) return;
  run_ = {{settings.id, wrap({settings.id}, serialize(settings)).bytes}};
  for (const std::unique_ptr<Link>& link : links_) say_held(*link, run_);
}

std::map<RunId, RunSettings> ask_catalogue(Loop& loop, Network& network, const Layout& layout,
                                           const std::set<RunId>& known, Duration limit) {
  std::map<RunId, RunSettings> runs;
  std::set<RunId> asked;
  std::set<std::uint32_t> heard;
  std::list<std::unique_ptr<Link>> links;
  for (const Node& node : layout.with_role(RoleKind::kCollector)) {
    std::unique_ptr<Link>& link = links.emplace_back();
    const auto received = [&, index = node.index](std::string_view bytes) {
      const wire::CatalogueMessage message = parse(bytes);
      heard.insert(index);
      for (const RunId run : message.held()) {
        if (known.contains(run)) continue;
        asked.insert(run);
        ask_for(*link, run);
      }
      const Report one{{message.run()}, message.settings()};
      if (is_whole(one)) runs[message.run()] = parse_run_settings(unwrap(one));
    };
    link = network.dial(node, kService, {.received = received});
  }
  loop.run_until([&] { return heard.size() > kCollectors / 2 && runs.size() == asked.size(); },
                 limit);
  return runs;
}

}  // namespace layercast::inline collector
