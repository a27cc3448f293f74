#include <fmt/format.h>

#include "cli/command.h"
#include "cli/table.h"
#include "core/base/error.h"
#include "core/scenario/moves.h"
#include "results/export/json.h"
#include "results/outcomes/outcome_reader.h"
#include "results/tally/sent_layers.h"
#include "results/verdict/trimming.h"
#include "results/verdict/words.h"
#include "study/simulation/replay.h"
#include "video/screen.h"

namespace layercast::inline cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::uint32_t kStripColumns = 80;

// The block's span from left to right: `marks` has a character each for a column in which all, some
// and none of the slots are `chosen`. A column that is all other segments' is blank.
std::string strip_of(const Timeline& timeline, const RangeSet& chosen, std::string_view marks) {
  const std::span<const std::uint64_t> offsets = timeline.offsets();
  const std::uint64_t columns = std::min<std::uint64_t>(timeline.slots(), kStripColumns);
  const auto first_slot_of = [&](std::uint64_t column) -> std::uint64_t {
    return std::ranges::lower_bound(offsets, timeline.span_slots() * column / columns) -
           offsets.begin();
  };
  std::string strip;
  for (std::uint64_t column = 0; column < columns; ++column) {
    const RangeSet part({first_slot_of(column), first_slot_of(column + 1)});
    const std::uint64_t others = part.without(chosen).count();
    strip += part.empty() ? ' ' : marks[others == 0 ? 0 : others < part.count() ? 1 : 2];
  }
  return strip;
}

void print_strips(const Timeline& timeline, const Replay& replay) {
  RangeSet unheard = replay.lost_slots;
  unheard.add(replay.missing_slots);
  fmt::print("{}\n", strip_of(timeline, unheard, ".+#"));
  std::string legend = "# heard, + partly heard, . not heard";
  if (!replay.shared_fade_slots.empty()) {
    fmt::print("{}\n", strip_of(timeline, replay.shared_fade_slots, "ss "));
    legend += ", s a shared fade";
  }
  RangeSet in_events;
  for (const auto& [event, slots] : replay.event_slots) in_events.add(slots);
  if (!in_events.empty()) {
    fmt::print("{}\n", strip_of(timeline, in_events, "ee "));
    legend += ", e an event";
  }
  fmt::print("({})\n\n", legend);
}

double seconds_at(const Timeline& timeline, const Replay& replay, std::uint32_t slot) {
  return to_seconds(timeline.start_of_slot(timeline.run_slot({replay.plan.segment, slot})));
}

Range stated(const Scenario& scenario, Range slots) {
  return {scenario.stated(slots.begin), scenario.stated(slots.end)};
}

RangeSet stated(const Scenario& scenario, const RangeSet& slots) {
  RangeSet all;
  for (const Range range : slots.ranges()) all.add(stated(scenario, range));
  return all;
}

Json block_json(const Scenario& scenario, const Replay& replay) {
  const Timeline timeline = scenario.timeline();
  std::vector<std::uint64_t> offsets;
  for (const std::uint64_t offset : timeline.offsets()) {
    for (std::uint32_t later = 0; later < scenario.packet_slots(); ++later)
      offsets.push_back(scenario.stated(offset) + later);
  }
  return {{"first_slot_s", seconds_at(timeline, replay, 0)},
          {"last_slot_s", seconds_at(timeline, replay, timeline.slots() - 1)},
          {"deadline_s", to_seconds(timeline.deadline(replay.plan.segment))},
          {"offsets", offsets}};
}

Json events_json(const Scenario& scenario, const Replay& replay) {
  Json list = Json::array();
  for (const auto& [event, slots] : replay.event_slots) {
    list.push_back({{"event", event + 1},
                    {"slots", {scenario.stated(slots.begin), scenario.stated(slots.end)}}});
  }
  return list;
}

std::uint64_t longest_of(const RangeSet& set) {
  std::uint64_t longest = 0;
  for (const Range range : set.ranges()) longest = std::max(longest, range.size());
  return longest;
}

std::string why_it_stopped(const Video& video, const Group& group, const Outcome& outcome,
                           const SentLayers& sent) {
  const bool renditions = video.streams[group.stream].renditions;
  const std::string next =
      renditions ? "a higher rendition" : fmt::format("layer {}", outcome.layer + 1);
  if (sent.is_ceiling(group, outcome.layer)) {
    return fmt::format("the plan did not send {}, or too little of it for any phone", next);
  }
  switch (outcome.cause) {
    case Cause::kNone:
      return renditions ? "it has the top rendition" : "it has every layer";
    case Cause::kLoss:
      return fmt::format("it heard too few packets of {}", next);
    case Cause::kRank:
      return fmt::format("it heard enough packets of {}, but too many were dependent", next);
    case Cause::kFailed:
      return fmt::format("{} failed verification, or the receiver did", next);
    case Cause::kMissed:
      return fmt::format("{} was not verified by the deadline", next);
    case Cause::kFeed:
      return fmt::format("its host lacked slots that it needed for {}", next);
    case Cause::kOffAir:
      return fmt::format("no tower sent slots that it needed for {}", next);
    case Cause::kInDoubt:
      return fmt::format("it missed {}, and nothing can tell whether it was absent", next);
  }
  return {};
}

std::string told(const Video& video, const Group& group, const std::optional<Outcome>& outcome,
                 const SentLayers& sent) {
  if (!outcome) return "unreported";
  const std::string facts =
      fmt::format("{} {}, cause {}", video.noun(), outcome->layer, name_of(outcome->cause));
  return outcome->absent == Absence::kPresent
             ? fmt::format("{}: {}", facts, why_it_stopped(video, group, *outcome, sent))
             : fmt::format("{}, absent: {}", facts, name_of(outcome->absent));
}

Json outcome_json(const std::optional<Outcome>& outcome) {
  if (!outcome) return nullptr;
  return {{"layer", outcome->layer},
          {"cause", name_of(outcome->cause)},
          {"absent", name_of(outcome->absent)}};
}

// The plan says what was sent, which a phone that heard no header of a layer cannot know.
Json layers_json(const VideoStream& stream, const Replay& replay) {
  Json list = Json::array();
  for (std::size_t index = 0; index < replay.account.layers.size(); ++index) {
    const LayerAccount& layer = replay.account.layers[index];
    // It never opened the renditions below the one that it plays.
    if (index < replay.account.outcome.layer && !layer.verified) continue;
    const LayerAllocation& planned = replay.plan.allocation.layers[stream.first + index];
    list.push_back({{"layer", index + 1},
                    {"source_packets", planned.source_packets},
                    {"sent", planned.packets},
                    {"heard", layer.heard},
                    {"source_heard", layer.source_heard},
                    {"duplicates", layer.duplicates},
                    {"dependent", layer.dependent},
                    {"corrupted", layer.corrupted},
                    {"rank", layer.rank},
                    {"multiply_adds", layer.multiply_adds},
                    {"verified", layer.verified}});
  }
  return list;
}

// A column for each layer, and a row for each field of the JSON.
void print_layers(const Video& video, const Json& layers) {
  if (layers.empty()) fmt::print("It heard no packet of any {}.\n", video.noun());
  std::vector<Row> rows;
  for (const Json& layer : layers) {
    std::size_t row = 0;
    for (const auto& field : layer.items()) {
      if (row == rows.size()) rows.push_back({row == 0 ? video.noun() : field.key()});
      rows[row++].push_back(field.value().dump());
    }
  }
  print_table(rows);
}

// A layer that this phone lacks must not be left over from another's dump.
void dump_layers(const VideoStream& stream, const Replay& replay, const Path& directory) {
  make_directory(directory);
  for (std::size_t index = 0; index < kMaxLayers; ++index) {
    const Path file = directory / fmt::format("layer{}.bin", index + 1);
    const Path joined = directory / fmt::format("play{}.obu", index + 1);
    std::filesystem::remove(file);
    std::filesystem::remove(joined);
    if (index < replay.account.layers.size() && replay.account.layers[index].verified) {
      write_file(file, as_text(replay.account.layers[index].bytes));
      if (has_av1_layers(stream))
        write_file(joined, as_text(playable_bytes(stream, replay.account, index + 1)));
    }
  }
}

class ExplainCommand : public Command {
 public:
  void declare(Options& options) override {
    options.required("DIR", directory_, "The --out of a simulate or a run");
    options.required("--phone", phone_, "The phone, from 0");
    options.required("--segment", segment_, "The segment, from 0");
    options.optional("--dump", dump_, "Write the decoded bytes here, as layer1.bin and on");
    options.flag("--json", json_, "Print one JSON object");
  }

  ExitStatus run() override {
    if (dump_ && dump_->empty()) throw BadInput("--dump needs the name of a directory");
    const RunDirectory run = RunDirectory::open(directory_);
    const Scenario& scenario = run.settings().scenario;
    require_below(phone_, scenario.phones(), "phone");
    require_below(segment_, scenario.segments, "segment");
    if (!run.plan(segment_)) {
      tell_the_record_alone(run);
      return ExitStatus::kSuccess;
    }
    const Replay replayed = replay(run, phone_, segment_);
    const Group& group = scenario.groups[replayed.group];
    const VideoStream& stream = scenario.video.streams[group.stream];
    if (dump_) dump_layers(stream, replayed, *dump_);
    if (json_) {
      print_json(scenario, group, replayed);
    } else {
      print_text(scenario, group, replayed);
    }
    return ExitStatus::kSuccess;
  }

 private:
  Json phone_json(const Scenario& scenario, const Group& group, const Json& mean_loss) const {
    Json json{{"phone", phone_},
              {"segment", segment_},
              {"group", group.name},
              {"target_layer", group.target_layer},
              {"mean_loss", mean_loss}};
    const VideoStream& stream = scenario.video.streams[group.stream];
    if (!stream.name.empty()) json["stream"] = stream.name;
    return json;
  }

  void tell_the_record_alone(const RunDirectory& run) const {
    const Scenario& scenario = run.settings().scenario;
    const Group& group =
        scenario.groups[Itinerary(scenario).group_at(scenario.group_of(phone_), phone_, segment_)];
    const std::optional<Outcome> recorded =
        OutcomeReader(run).read(segment_).at(run.settings().assignment().seat_of(phone_));
    const std::string lack =
        fmt::format("no plan is stored for segment {}, so there is nothing to replay", segment_);
    if (!recorded || dump_) throw BadInput(lack);
    if (!json_) {
      fmt::print("Phone {} of {}: {}.\n\nRecorded: {}.\n", phone_, group.name, lack,
                 told(scenario.video, group, recorded, {}));
      return;
    }
    Json json = phone_json(scenario, group, nullptr);
    json["recorded"] = outcome_json(recorded);
    for (const char* replayed :
         {"layer", "cause", "absent", "layers", "lost_slots", "shared_fade_slots", "events",
          "missing_slots", "late_slots", "block", "bytes_kept"})
      json[replayed] = nullptr;
    fmt::print("{}\n", json_text(json));
  }

  void print_json(const Scenario& scenario, const Group& group, const Replay& replayed) const {
    const VideoStream& stream = scenario.video.streams[group.stream];
    Json json = phone_json(scenario, group, replayed.mean_loss);
    json.update(outcome_json(replayed.account.outcome));
    json["recorded"] = outcome_json(replayed.recorded);
    json["layers"] = layers_json(stream, replayed);
    json["lost_slots"] = ranges_json(stated(scenario, replayed.lost_slots));
    json["shared_fade_slots"] = ranges_json(stated(scenario, replayed.shared_fade_slots));
    json["events"] = events_json(scenario, replayed);
    json["missing_slots"] = ranges_json(stated(scenario, replayed.missing_slots));
    json["late_slots"] = ranges_json(stated(scenario, replayed.late_slots));
    json["block"] = block_json(scenario, replayed);
    json["bytes_kept"] = bytes_kept_in(scenario, segment_);
    fmt::print("{}\n", json_text(json));
  }

  void print_text(const Scenario& scenario, const Group& group, const Replay& replayed) const {
    const Video& video = scenario.video;
    const Timeline timeline = scenario.timeline();
    fmt::print("Phone {} of {}, segment {}. Its target is {} {}, and its mean loss {}.\n\n", phone_,
               group.name, segment_, video.noun(), group.target_layer, percent(replayed.mean_loss));
    if (placement(scenario.seed, phone_) >= group.coverage)
      fmt::print("Its seat is outside the group's coverage, so no verdict counts its misses.\n");
    fmt::print("{}", cut_text(scenario, segment_));
    if (video.streams.size() > 1) fmt::print("It watches {}.\n", video.streams[group.stream].name);
    if (timeline.span_slots() > timeline.slots()) {
      fmt::print(
          "The segment was on air from {:.3f} s to {:.3f} s, in turn with others, and due at "
          "{:.3f} s.\n",
          seconds_at(timeline, replayed, 0), seconds_at(timeline, replayed, timeline.slots() - 1),
          to_seconds(timeline.deadline(segment_)));
    }
    fmt::print("Its channel lost {} of {}, at most {} in a row.\n",
               with_commas(scenario.stated(replayed.lost_slots.count())),
               counted(scenario.stated(replayed.plan.allocation.schedule.size()), "slot"),
               with_commas(scenario.stated(longest_of(replayed.lost_slots))));
    if (!replayed.shared_fade_slots.empty()) {
      fmt::print("Its whole group lost {} of those to shared fades.\n",
                 with_commas(scenario.stated(replayed.shared_fade_slots.count())));
    }
    for (const auto& [event, slots] : replayed.event_slots) {
      fmt::print("Event {} added its losses in {}.\n", event + 1,
                 describe(RangeSet(stated(scenario, slots)), "slot"));
    }
    if (!replayed.missing_slots.empty()) {
      fmt::print("Its host never had {}.\n",
                 describe(stated(scenario, replayed.missing_slots), "slot"));
    }
    if (!replayed.late_slots.empty()) {
      fmt::print("Its host got {} too late for some of its phones. The replay has them.\n",
                 describe(stated(scenario, replayed.late_slots), "slot"));
    }
    print_strips(timeline, replayed);
    print_layers(video, layers_json(video.streams[group.stream], replayed));
    const SentLayers sent(video, replayed.plan.allocation);
    fmt::print("\nReplayed: {}.\nRecorded: {}.\n",
               told(video, group, replayed.account.outcome, sent),
               told(video, group, replayed.recorded, sent));
  }

  Path directory_;
  std::uint32_t phone_ = 0;
  std::uint32_t segment_ = 0;
  std::optional<Path> dump_;
  bool json_ = false;
};

const Registration<ExplainCommand> kExplain(
    "explain", "Replay one phone in one segment: what it heard, and why it stopped");

}  // namespace
}  // namespace layercast::inline cli
