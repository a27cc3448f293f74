#include "cluster/evidence/holdup_witness.h"

#include <algorithm>
#include <utility>

#include "cluster/evidence/holdups.pb.h"

namespace layercast::inline evidence {
namespace {

constexpr const char* kService = "holdups";
constexpr std::uint32_t kMostMarks = 256;
constexpr int kMarksInASegment = 4;
// A long holdup is marked again once it has grown by one part in so many.
constexpr int kGrowthDivisor = 16;
constexpr Duration kLongestHold = std::chrono::years(1);

}  // namespace

HoldupLog::HoldupLog(const Scenario& scenario)
    : end_(scenario.start_of(scenario.segments)),
      spacing_(scenario.times().frame_length() / kMarksInASegment) {}

std::optional<Holdup> HoldupLog::admit(Holdup holdup) {
  holdup.from = std::max(holdup.from, Duration::zero());
  holdup.to = std::min(holdup.to, end_);
  Admitted& admitted = hosts_[holdup.host];
  if (holdup.to < std::max(holdup.from, admitted.next) || admitted.count == kMostMarks) return {};
  admitted = {admitted.count + 1,
              holdup.to + std::max(spacing_, (holdup.to - holdup.from) / kGrowthDivisor)};
  return holdup;
}

HoldupWitness::HoldupWitness(Network& network, const Layout& layout, Heard heard)
    : layout_(layout),
      heard_(std::move(heard)),
      service_(network.serve(kService, std::bind_front(&HoldupWitness::accept, this))) {}

void HoldupWitness::accept(std::unique_ptr<Link> accepted) {
  const Node* node = layout_.certified(accepted->peer(), RoleKind::kHost);
  if (node == nullptr) return;
  links_.remove_if([](const auto& old) { return !old->is_open(); });
  Link& link = *links_.emplace_back(std::move(accepted));
  link.set_handlers({.received = [this, &link, host = node->index](std::string_view message) {
    wire::HoldupWord word;
    const bool is_sound = word.ParseFromArray(message.data(), message.size()) &&
                          word.held_for_ns() >= 0 && word.held_for_ns() <= kLongestHold.count();
    if (!is_sound) return link.drop();
    const Duration held_for(word.held_for_ns());
    if (heard_({host, -held_for, {}, word.has_failed(), word.has_started()})) link.send("");
  }});
}

WitnessLinks::WitnessLinks(Network& network, const Layout& layout) {
  for (const Node& tower : layout.with_role(RoleKind::kTower)) {
    links_.push_back(network.dial(
        tower, kService, {.received = [this](std::string_view /*answer*/) { was_heard_ = true; }}));
  }
}

void WitnessLinks::tell(Duration held_for, bool has_failed, bool has_started) {
  wire::HoldupWord word;
  word.set_held_for_ns(held_for.count());
  word.set_has_failed(has_failed);
  word.set_has_started(has_started);
  for (const std::unique_ptr<Link>& link : links_) link->send(word.SerializeAsString());
}

}  // namespace layercast::inline evidence
