#include "cluster/collector/depositor.h"

#include <algorithm>
#include <utility>

#include "cluster/collector/archive.h"
#include "cluster/collector/messages.h"
#include "core/base/error.h"

namespace layercast::inline collector {
namespace {

// For a member whose disk refused.
constexpr Duration kRetry = std::chrono::seconds(1);

}  // namespace

bool is_bad_news(const Batch& batch) {
  return !batch.missing_slots.empty() || std::ranges::any_of(batch.outcomes, [](Outcome outcome) {
    return outcome.absent == Absence::kPresent &&
           (outcome.cause == Cause::kMissed || outcome.cause == Cause::kFailed);
  });
}

void Depositor::deposit(const Report& report, Duration wait) {
  reports_[report.key] = report.bytes;
  if (wait == Duration::zero() || !members_.empty()) return offer();
  if (reports_.size() == 1) next_offer_ = context_.loop.after(wait, [this] { offer(); });
}

void Depositor::withdraw(const ReportKey& key) {
  reports_.erase(key);
  for (auto& [index, member] : members_) member.held.erase(key);
  if (!reports_.empty()) return;
  members_.clear();
  next_offer_.reset();
}

void Depositor::offer() {
  for (const Node& node : context_.layout.with_role(RoleKind::kStore)) {
    if (!members_.contains(node.index)) dial(node);
    deliver(members_.at(node.index));
  }
  next_offer_ = context_.loop.after(kRetry, [this] { offer(); });
}

// A member may come back with an empty disk.
void Depositor::dial(const Node& node) {
  Member& member = members_[node.index];
  const auto opened = [this, &member] {
    member.held.clear();
    member.delivering = false;
    deliver(member);
  };
  const auto received = [this, &member](std::string_view message) { hear(member, message); };
  member.link = context_.network.dial(node, kGiveService, {.opened = opened, .received = received});
}

void Depositor::deliver(Member& member) {
  if (!member.link->is_open() || member.delivering) return;
  Delivery delivery;
  std::size_t size = 0;
  for (const auto& [key, bytes] : reports_) {
    if (member.held.contains(key) || size >= kFetchBytes) continue;
    size += delivery.reports.emplace_back(Report{key, bytes}).bytes.size();
  }
  member.delivering = !delivery.reports.empty();
  if (member.delivering) member.link->send(serialize(std::move(delivery)));
}

void Depositor::hear(Member& member, std::string_view message) {
  try {
    const ReportMessage answer = parse_report_message(message);
    const auto* receipt = std::get_if<Receipt>(&answer);
    if (receipt == nullptr) throw BadInput("it answered what was not asked");
    member.delivering = false;
    member.held.insert(receipt->stored.begin(), receipt->stored.end());
    if (!receipt->stored.empty()) deliver(member);
  } catch (const BadInput&) {
    member.link->drop();
  }
}

}  // namespace layercast::inline collector
