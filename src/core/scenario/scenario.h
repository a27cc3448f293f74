// A scenario, checked and complete: every default is filled in, and every trace and table of
// sizes is read. Only the video's own files stay outside it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/base/duration.h"
#include "core/base/ranges.h"
#include "core/channel/loss_model.h"
#include "core/coding/code.h"
#include "core/coding/header/sizes.h"
#include "core/scenario/ladder.h"
#include "core/scenario/limits.h"
#include "core/timeline/timeline.h"

namespace layercast::inline scenario {

// Each layer's own bytes in a segment.
using LayerSizes = std::vector<std::uint32_t>;

// A segment is within it if its source packets, each at its layer's weight, fit in `slots`.
struct Cap {
  bool operator==(const Cap&) const = default;

  std::uint32_t slots = 0;
  // For each layer. One that nobody is promised weighs nothing.
  std::vector<double> slots_per_packet;
  std::vector<std::uint32_t> packet_bytes;
};

// One camera.
struct VideoStream {
  // Empty for the only stream of a [video].
  std::string name;
  // The index of its base among all layers. It ends where the next begins.
  std::uint32_t first = 0;
  // Each layer is a whole video, which needs none below it. None is ever empty.
  bool renditions = false;
  // Each size varies per segment, uniformly within this fraction.
  double variation = 0;
  // An absolute path with {segment} and {layer} in it. Empty for synthetic bytes.
  std::string files;
  // The {layer} of the base layer's files, 0 or 1.
  std::uint32_t base_file = 1;
};

// All that the cell carries. Its layers are those of its streams, one stream after another.
struct Video {
  // One row for each segment, repeated from the top if the run is longer.
  std::vector<LayerSizes> sizes;
  std::vector<VideoStream> streams = std::vector<VideoStream>(1);
  // A hash of each file, by row and layer, once a run has pinned them.
  std::vector<std::vector<std::uint64_t>> hashes;
  // The share of bitrate that layered encoding costs over one stream.
  double layering_overhead = 0;
  // The encoder obeys the plan's cap, so that peaks no longer set the budget. It is off, because it
  // costs picture. Turn it on where the encoder can be steered. See journal/decisions/cap.md.
  bool capped = false;
  // The least share of the bytes that a cap must leave.
  double keep_bytes = 0.95;
  // Unset until the planner has chosen.
  std::optional<Cap> cap;

  std::uint32_t layers() const { return static_cast<std::uint32_t>(sizes.front().size()); }
  Ladder ladder(std::size_t stream) const { return ladder(stream, layers()); }
  // In a plan of so many layers.
  Ladder ladder(std::size_t stream, std::uint32_t in_all) const;
  std::vector<Ladder> ladders() const;
  std::size_t stream_of(std::size_t layer) const;
  // Of any one stream.
  std::uint32_t most_layers() const;
  bool varies() const;
  bool has_files() const;
  bool has_only_renditions() const;
  // As --set takes it, for a key of all streams.
  std::string key() const { return streams.front().name.empty() ? "video" : "stream.*"; }
  // What outputs call a layer.
  const char* noun() const { return has_only_renditions() ? "rendition" : "layer"; }
  // The source packets that a layer may have in its mode.
  std::uint32_t most_layer_packets = kMaxLayerPackets;
};

enum class Scheme { kAuto, kSystematic, kPlain };

// Whether a layer may change its mode from one segment to the next.
enum class Bearers { kFree, kFixed };

struct Coding {
  Scheme scheme = Scheme::kAuto;
  Field field = Field::kBytes;
  // Each is empty, or has one entry for each layer.
  std::vector<double> density;
  std::vector<std::uint32_t> packets;
  std::vector<std::uint8_t> modes;
  Bearers bearers = Bearers::kFree;
  // kLayer saves up to 63 bytes of each packet, and a receiver all but one check for each layer. It
  // is off, because one stranger's packet can then spoil a segment. Turn it on where nobody else
  // can send. See journal/decisions/layer-signatures.md.
  Signing signing = Signing::kPacket;
};

// A modulation and coding scheme. Slots are equally long in all of them.
struct Mode {
  std::string name;
  std::uint32_t packet_bytes = 0;
  // The SINR for 10% BLER without fading.
  std::optional<double> sinr_db;
  // It matters only under a delay profile, where more parity bridges more of the band.
  std::optional<double> code_rate;
};

// Who is promised the target: each judged phone, or only a group's share of outcomes.
enum class Protect { kWorstPhone, kGroup };

// The phones of a [[group]] that watch one stream.
struct Group {
  std::string name;
  std::uint32_t first_phone = 0;
  std::uint32_t phones = 0;
  std::uint32_t target_layer = 0;
  // Only phones whose placement is below this are planned for and judged.
  double coverage = 1;
  LossModel loss;
  // What the planner is told instead of `loss`, if anything.
  std::optional<LossModel> assumed;
  std::size_t stream = 0;
  // The name of its [[group]], if that has several rows. They lie next to each other.
  std::string place;
  // Only as the planner sees a group under events: the shared fades of `loss` stand for fades that
  // each phone has to itself.
  bool has_own_fades = false;
  // Likewise: in how many of the run's segments a planned event has it replay a trace.
  std::uint32_t event_trace_segments = 0;

  const std::string& place_name() const { return place.empty() ? name : place; }
};

// Losses on top of some groups' own, for a while. The planner sees them only if they are `planned`.
struct ChannelEvent {
  double at_s = 0;
  double for_s = 0;
  std::vector<std::size_t> groups;
  LossModel loss;
  bool planned = false;
  // What the planner is told instead of `loss`, if anything.
  std::optional<LossModel> assumed;

  Duration start() const { return from_seconds(at_s); }
  Duration end() const { return from_seconds(at_s + for_s); }
};

// For a while, a share of one group's own phones belongs to another group of the same stream.
struct CrowdMove {
  double at_s = 0;
  double for_s = 0;
  std::size_t from = 0;
  std::size_t to = 0;
  double share = 0;

  Duration start() const { return from_seconds(at_s); }
  Duration end() const { return from_seconds(at_s + for_s); }
};

// Packets of fewer subframes than the planner chose.
struct ShorterPackets {
  PacketSpan span;
  std::vector<std::uint32_t> packet_bytes;  // For each mode.
};

// All that the broadcast may use.
struct Carrier {
  // Of whole packets.
  double slots_per_s = 0;
  // The bandwidth, times the share of its time that those slots take.
  std::optional<double> mhz;
  // Whether a standard gave the modes and the air. A run stores those, and not the standard.
  bool is_standard = false;
  // What its subcarriers span, if a standard says so. A run stores that with each group's fading.
  std::optional<double> band_mhz;
  PacketSpan span;
  // The budget in subframes, which may be a few more than its packets take.
  std::uint32_t stated_budget = 0;
  // With a standard, the KEY=VALUE that asks for packets of this shape.
  std::string chosen;
  // The shortest first. They bear some losses better, so a run keeps them for its advice.
  std::vector<ShorterPackets> shorter;

  // Rounded down.
  std::uint64_t slots_in(std::uint32_t ms) const;
};

// What a viewer sees of the layers that were decoded. No outcome or verdict depends on it.
struct VideoPlayer {
  std::uint32_t key_frame_every = 1;  // In segments, from segment 0.
  double hold_s = 0;

  // Rounded up, and at least the segment in hand.
  std::uint32_t hold_segments(std::uint32_t segment_ms) const;

  bool operator==(const VideoPlayer&) const = default;
};

enum class FaultKind {
  kKill,     // The node dies, and stays down for `for_s`.
  kRestart,  // The node dies, and starts again at once.
  kPause,    // The node and its children stand still for `for_s`.
  kCut,      // The node runs on without its network for `for_s`.
};

struct Fault {
  FaultKind kind = FaultKind::kRestart;
  std::string node;  // Such as "tower-1". Nodes are numbered from 1.
  double at_s = 0;   // In run time.
  double for_s = 0;
};

// Where the groups' `assumed` channels came from.
enum class Assumption { kNone, kFrozen, kIndependent };

// A plan at exactly the promise would miss it every other run.
constexpr double default_plan_for(double promise) { return (promise + 1) / 2; }

struct PacketChoice;

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  std::uint32_t segments = 30;
  std::uint32_t segment_ms = 1000;
  std::uint32_t deadline_ms = 1000;
  // The longest that the link may hold a packet. The spread gives way to it.
  std::uint32_t held_ms = 0;
  // With modes, the largest of theirs.
  std::uint32_t packet_bytes = 1000;
  std::uint32_t budget = 0;
  double promise = 0.99;
  double plan_for = 0.995;
  std::uint32_t plan_ahead = 10;
  // kGroup plans for a group's mean share, which took the example match from 1,199 slots to 1,029
  // in 0.4.0. It is off, because the worst seats may then fall short. Turn it on where only the
  // group's share is promised. See journal/decisions/worst-phone.md.
  Protect protect = Protect::kWorstPhone;
  // Plans for the run's mean, and lets rare peaks shed targets. Video with peaks then needs 1.15 to
  // 2.9 times fewer slots. It is off, because a group that is absent for much of a run may be left
  // with the peaks, and miss its promise. Turn it on where groups are present for most of the run.
  // See journal/decisions/each-segment.md.
  bool shed_peaks = false;
  // Unset until the user or the planner has chosen. The edge is always the planner's choice.
  std::optional<std::uint32_t> spread_ms;
  std::uint32_t spread_edge = 0;
  std::optional<AirWindows> air;
  std::optional<Carrier> carrier;
  std::vector<Mode> modes;
  Video video;
  Coding coding;
  std::vector<Group> groups;
  std::vector<ChannelEvent> events;
  std::vector<CrowdMove> moves;
  std::vector<Fault> faults;
  VideoPlayer player;
  Assumption assumption = Assumption::kNone;
  bool best_effort = false;
  // Whole milliseconds by which a rehearsal opens each block earlier still, so that a heavy crowd's
  // backlog can drain. They come out of the feed's lead, and change no plan or outcome.
  Duration extra_head_start{};
  // Only in runs stored by 0.2.0, whose chains started afresh with each segment.
  bool channel_restarts = false;
  // Only in runs stored by 0.4.0 or earlier, whose events may strike a slot that starts at their
  // end, or spare one at their start.
  bool unrounded_events = false;
  // Only as the planner sees a run under planned events: the segments that they touch.
  std::optional<RangeSet> part;
  // Only of a standard carrier, as read from a file.
  std::shared_ptr<const PacketChoice> packet_choice;

  // Those that plans are made for.
  RangeSet planned_segments() const { return part.value_or(RangeSet({0, segments})); }
  std::uint32_t phones() const { return groups.back().first_phone + groups.back().phones; }
  // Its own, which it is in unless it has moved.
  std::size_t group_of(std::uint32_t phone) const;
  // The first group of the same [[group]].
  std::size_t place_of(std::size_t group) const;
  Ladder ladder_of(const Group& group) const { return video.ladder(group.stream); }
  std::uint32_t target_in_plan(const Group& group) const {
    return ladder_of(group).in_plan(group.target_layer);
  }
  // The share of the phones that watch it.
  double audience_of(std::size_t stream) const;
  std::size_t unplanned_events() const;
  // The mean bitrate of each layer with those that it needs, over the run.
  std::vector<double> layer_kbps() const;
  // What the deadline leaves for it, after any spread that is set.
  std::uint32_t most_held_ms() const {
    return time_to_send_ms(deadline_ms) - spread_ms.value_or(0);
  }
  // The largest budget that the carrier and the limits allow.
  std::uint32_t most_slots() const;
  // Here a slot is the air time of a packet. To users it is a subframe of a standard carrier, so
  // that budgets compare whatever their packets span. Every count of slots that they read or write
  // is stated so.
  std::uint32_t packet_slots() const { return carrier ? carrier->span.subframes() : 1; }
  template <typename Number>
  Number stated(Number slots) const {
    return slots * packet_slots();
  }
  template <typename Number>
  std::optional<Number> stated(std::optional<Number> slots) const {
    return slots ? std::optional(stated(*slots)) : std::nullopt;
  }
  Cap stated(Cap cap) const;
  std::uint32_t stated_budget() const;
  // What a budget takes of the carrier, if there are both. It may be more than all of it.
  std::optional<double> carrier_share(std::optional<std::uint32_t> slots) const;
  std::optional<double> mhz(std::optional<std::uint32_t> slots) const;
  FrameTiming timing() const { return {budget, static_cast<double>(segment_ms), air}; }
  Spread spread() const { return {spread_ms.value_or(0), spread_edge}; }
  // Takes time and memory in proportion to the budget, so keep the result.
  Timeline timeline() const { return {timing(), spread(), deadline_ms, extra_head_start}; }
  std::uint32_t packet_bytes_in(std::size_t mode) const {
    return modes.empty() ? packet_bytes : modes[mode].packet_bytes;
  }

  SegmentTimes times() const {
    using std::chrono::milliseconds;
    return {milliseconds(segment_ms), milliseconds(spread().ms), milliseconds(deadline_ms),
            extra_head_start};
  }
  Duration start_of(std::uint32_t segment) const { return times().frame_start(segment); }
  Duration deadline_of(std::uint32_t segment) const { return times().deadline(segment); }
};

void for_each_channel(Scenario& scenario, const auto& change) {
  const auto change_both = [&](auto& owner) {
    change(owner.loss);
    if (owner.assumed) change(*owner.assumed);
  };
  std::ranges::for_each(scenario.groups, change_both);
  std::ranges::for_each(scenario.events, change_both);
}

// Has the planner assume that the channels which it would have seen have no bursts.
void assume_independent(Scenario& scenario);

// The scenario as the planner is told to see it: with the assumed channels, and only the planned
// events.
Scenario as_assumed(Scenario scenario);

}  // namespace layercast::inline scenario
