#include "cluster/evidence/start_witness.h"

#include <algorithm>
#include <utility>

#include "cluster/evidence/starts.pb.h"

namespace layercast::inline evidence {
namespace {

constexpr const char* kService = "starts";
// Enough for 16 segments without a break, where 3 break the run.
constexpr std::uint32_t kMostMarks = 64;
constexpr int kMarksInASegment = 4;
constexpr Duration kLongestHold = std::chrono::years(1);

}  // namespace

StartLog::StartLog(const Scenario& scenario)
    : end_(scenario.start_of(scenario.segments)),
      spacing_(scenario.times().frame_length() / kMarksInASegment) {}

std::optional<HeldStart> StartLog::admit(HeldStart start) {
  start.from = std::max(start.from, Duration::zero());
  start.to = std::min(start.to, end_);
  Admitted& admitted = hosts_[start.host];
  if (start.to < std::max(start.from, admitted.next) || admitted.count == kMostMarks) return {};
  admitted = {admitted.count + 1, start.to + spacing_};
  return start;
}

StartWitness::StartWitness(Network& network, const Layout& layout, Heard heard)
    : layout_(layout),
      heard_(std::move(heard)),
      service_(network.serve(kService, std::bind_front(&StartWitness::accept, this))) {}

void StartWitness::accept(std::unique_ptr<Link> accepted) {
  const Node* node = layout_.find(accepted->peer());
  if (node == nullptr || node->role != RoleKind::kHost) return;
  links_.remove_if([](const auto& old) { return !old->is_open(); });
  Link& link = *links_.emplace_back(std::move(accepted));
  link.set_handlers({.received = [this, &link, host = node->index](std::string_view message) {
    wire::StartWord word;
    const bool is_sound = word.ParseFromArray(message.data(), message.size()) &&
                          word.held_for_ns() >= 0 && word.held_for_ns() <= kLongestHold.count();
    if (!is_sound) return link.drop();
    if (heard_(host, Duration(word.held_for_ns()), word.has_failed())) link.send("");
  }});
}

WitnessLinks::WitnessLinks(Network& network, const Layout& layout) {
  for (const Node& tower : layout.with_role(RoleKind::kTower)) {
    links_.push_back(network.dial(
        tower, kService, {.received = [this](std::string_view /*answer*/) { was_heard_ = true; }}));
  }
}

void WitnessLinks::tell(Duration held_for, bool has_failed) {
  wire::StartWord word;
  word.set_held_for_ns(held_for.count());
  word.set_has_failed(has_failed);
  for (const std::unique_ptr<Link>& link : links_) link->send(word.SerializeAsString());
}

}  // namespace layercast::inline evidence
