#include "cluster/collector/dispatch.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "core/base/error.h"
#include "results/format/envelope.h"

namespace layercast::inline collector {
namespace {

// Beats rebuild a decider's view, so this only spares reading the settings again.
constexpr Duration kRunKept = std::chrono::minutes(1);

}  // namespace

Dispatch::Dispatch(const NodeContext& context, const Catalogue& catalogue, Archive& archive,
                   Send send)
    : collector_(context.self.index),
      catalogue_(catalogue),
      archive_(archive),
      send_(std::move(send)),
      orders_(context.metrics.counter("collector_stand_in_orders_total",
                                      "Orders that change which phones a host plays")),
      worker_(context.loop),
      reviews_(context.loop.every(StandInRules().review, [this] { review(); })) {}

void Dispatch::hear(std::uint32_t host, StandInMessage message, bool gets_orders) {
  const Instant now = BootClock::now();
  if (auto* preview = std::get_if<BatchPreview>(&message)) {
    return previews_.put(host, std::move(*preview), now);
  }
  if (const auto* beat = std::get_if<HostBeat>(&message)) previews_.hear(host, *beat, now);
  const RunId id = std::visit([](const auto& one) { return one.run; }, message);
  const auto found = runs_.find(id);
  if (found == runs_.end()) return read_settings(id);
  Run& run = *found->second;
  run.heard_at = now;
  if (run.decider && gets_orders) run.decider->hear(host, std::move(message), now);
}

void Dispatch::lose(std::uint32_t host) {
  for (const auto& [id, run] : runs_) {
    if (run->decider) run->decider->lose(host);
  }
}

// A long match's settings have megabytes, and beats must not wait for them.
void Dispatch::read_settings(RunId id) {
  const auto found = catalogue_.runs().find(id);
  if (found == catalogue_.runs().end()) return;
  const auto run = runs_[id] = std::make_shared<Run>();
  run->heard_at = BootClock::now();
  const auto read = [run, wrapped = Report{{id}, found->second}] {
    try {
      const RunSettings settings = parse_run_settings(unwrap(wrapped));
      if (settings.stand_ins) run->homes = homes_of(settings);
    } catch (const BadInput& error) {
      spdlog::error("moving no phones in run {:016x}: {}", wrapped.key.run, error.what());
    }
  };
  worker_.submit(read, [this, run] {
    if (!run->homes.seats.empty()) run->decider.emplace(run->homes, collector_, BootClock::now());
  });
}

void Dispatch::review() {
  const Instant now = BootClock::now();
  std::erase_if(runs_, [now](const auto& run) { return now - run.second->heard_at > kRunKept; });
  for (const auto& [id, run] : runs_) {
    if (!run->decider) continue;
    for (const MessageToHost& one : run->decider->review(now)) {
      if (std::holds_alternative<GuestOrder>(one.message)) orders_.Increment();
      send_(one);
    }
  }
  // One that the disk will not take is lost, like one that never came.
  if (std::vector<Report> previews = previews_.take_those_of_the_silent(now); !previews.empty()) {
    archive_.add(std::move(previews), [](const Receipt&) {});
  }
}

}  // namespace layercast::inline collector
