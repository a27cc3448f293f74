#include "cluster/control/run/event_log.h"

#include <algorithm>

#include "core/scenario/schema/schema.h"
#include "results/export/json.h"

namespace layercast::inline control {
namespace {

// The time that a link takes to notice that a fault has closed it.
constexpr Duration kEcho = std::chrono::milliseconds(500);
// An operator that stands still for less loses no link by it.
constexpr Duration kStandstill = std::chrono::seconds(1);

constexpr const char* kUnreachable = "unreachable";
// An idle link brings a word each second, and a closed one takes about as long to open again.
constexpr double kBlurOfASilenceS = 2;

// Well above the rounding of an event's times.
constexpr double kSameInstantS = 1e-6;

}  // namespace

std::string_view name_of(FaultKind kind) { return kFaultNames.at(static_cast<std::size_t>(kind)); }

void EventLog::ordered(const Fault& fault, Duration now) {
  explain(fault.node, now + std::min(from_seconds(fault.for_s), kLinkTimeout));
}

bool EventLog::recorded(std::span<const Fault> faults, const FaultRecord& record) {
  if (!log_.add(faults, record)) return false;
  const Fault& fault = faults[record.index];
  explain(fault.node, record.at + from_seconds(fault.for_s));
  return true;
}

void EventLog::explain(const std::string& node, Duration end) {
  Duration& until = struck_until_[node];
  until = std::max(until, end + kEcho);
}

bool EventLog::explained(const std::string& node, Duration now) const {
  const auto found = struck_until_.find(node);
  return found != struck_until_.end() && now <= found->second;
}

void EventLog::changed(const NodeState& before, const NodeState& after, Duration now) {
  const std::string node = after.node.name();
  const bool restarted = before.start != 0 && before.start != after.start;
  if (restarted) ++log_.node_restarts;

  if (awake_at_) note_time(now);
  if (const auto doubt = doubted_.extract(node); doubt && restarted)
    open_event(node, doubt.mapped());

  if (before.reachable && !after.reachable && !explained(node, now)) {
    if (has_just_woken(now)) {
      doubted_[node] = now;
    } else {
      // A link that timed out lost its node when that fell silent. Any other did as it closed.
      const Duration since = now - (after.silence >= kLinkTimeout ? after.silence : Duration());
      open_event(node, std::max(since, std::min(now, Duration())));
    }
  } else if (const auto open = open_events_.extract(node)) {
    NodeEvent& event = log_.events[open.mapped()];
    event.for_s = to_seconds(now) - event.at_s;
    if (restarted) event.what = "died";
  }
}

bool EventLog::stood_still(const std::string& node, std::span<const Standstill> standstills) {
  bool has_changed = false;
  Duration& last = last_standstill_[node];
  for (const auto& [from, to] : standstills) {
    if (to <= last) continue;
    const double from_s = to_seconds(std::max(from, std::exchange(last, to)));
    const double to_s = to_seconds(to);
    // The host knows better what the operator saw as a silence.
    const auto was_this = [&](const NodeEvent& event) {
      return event.node == node && event.what == kUnreachable && event.for_s > 0 &&
             event.at_s < to_s && event.at_s > from_s - kBlurOfASilenceS &&
             event.at_s + event.for_s > from_s &&
             event.at_s + event.for_s < to_s + kBlurOfASilenceS;
    };
    const auto covers = [&](const NodeEvent& event) {
      return event.node == node && event.what != name_of(FaultKind::kCut) &&
             event.what != kUnreachable && event.at_s < to_s &&
             event.at_s + event.for_s > from_s + kSameInstantS;
    };
    if (std::ranges::any_of(log_.events, covers)) continue;
    const NodeEvent pause{from_s, node, std::string(name_of(FaultKind::kPause)), to_s - from_s};
    const auto silence = std::ranges::find_if(log_.events, was_this);
    (silence == log_.events.end() ? log_.events.emplace_back() : *silence) = pause;
    has_changed = true;
  }
  return has_changed;
}

bool EventLog::awake(Duration now) {
  note_time(now);
  const auto confirm = [&](const auto& doubt) {
    const bool lasts = now > std::max(doubt.second, *woke_at_) + kLinkTimeout;
    if (lasts) open_event(doubt.first, doubt.second);
    return lasts;
  };
  return std::erase_if(doubted_, confirm) > 0;
}

bool EventLog::has_just_woken(Duration now) const {
  return woke_at_ && now < *woke_at_ + kLinkTimeout;
}

void EventLog::note_time(Duration now) {
  if (now - awake_at_.value_or(now) > kStandstill) woke_at_ = now;
  awake_at_ = now;
}

void EventLog::open_event(const std::string& node, Duration since) {
  open_events_[node] = log_.events.size();
  log_.events.push_back({.at_s = to_seconds(since), .node = node, .what = kUnreachable});
}

std::string nodes_json(std::span<const NodeState> nodes) {
  nlohmann::ordered_json list = nlohmann::ordered_json::array();
  for (const NodeState& state : nodes) {
    if (state.start == 0) continue;
    list.push_back({{"name", state.node.name()},
                    {"role", name_of(state.node.role)},
                    {"pid", state.pid},
                    {"data_dir", state.data_directory},
                    {"address", state.node.latest().address},
                    {"metrics_port", state.node.latest().port(Port::kMetrics)}});
  }
  return json_text(list, 1) + "\n";
}

}  // namespace layercast::inline control
