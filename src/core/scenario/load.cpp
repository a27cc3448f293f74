#include "core/scenario/load.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "core/scenario/carriers/lte.h"
#include "core/scenario/file/document.h"
#include "core/scenario/file/file_attachments.h"
#include "core/scenario/file/late_packets.h"
#include "core/scenario/file/trace_spots.h"
#include "core/scenario/limits.h"
#include "core/scenario/moves.h"
#include "core/scenario/open_profile.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

// Each trace of a channel, with the words that tell it from the others.
std::vector<std::pair<std::string, const TraceReplay*>> replays_in(const std::string& owner,
                                                                   const LossModel& model,
                                                                   const Scenario& scenario) {
  std::vector<std::pair<std::string, const TraceReplay*>> replays;
  const auto* own = std::get_if<TraceReplay>(&model.process);
  if (own != nullptr && !has_trace_for_each_mode(model)) replays.emplace_back(owner, own);
  for (std::size_t mode = 0; mode < model.modes.size(); ++mode) {
    if (const auto& trace = model.modes[mode].trace)
      replays.emplace_back(owner + " in mode " + scenario.modes[mode].name, &*trace);
  }
  return replays;
}

void note_traces(const Scenario& scenario, std::vector<std::string>& notes) {
  const auto note_spots = [&](const std::string& owner, const TraceReplay& replay) {
    for (const auto& spot : replay.spots)
      notes.push_back(owner + ": " + describe_spot(*spot, replay));
  };
  for (const Group& group : scenario.groups) {
    for (const auto& [owner, replay] : replays_in("group " + group.name, group.loss, scenario)) {
      note_spots(owner, *replay);
      if (replay->spots.size() > 1) {
        notes.push_back(
            fmt::format("{}: its phones are dealt among these {} spots. For pieces of one walk, "
                        "give joined = true.",
                        owner, replay->spots.size()));
      } else {
        const double loops = 1.0 * scenario.segments * scenario.segment_ms /
                             replay->duration_ms(*replay->spots.front());
        notes.back() += fmt::format(
            " It repeats {:.3g} times for each phone, and {} times over the group's {}.", loops,
            with_commas(std::llround(loops * group.phones)), counted(group.phones, "phone"));
      }
      const auto too_short = shortfall(*replay, scenario.segment_ms, scenario.promise);
      if (too_short && group.target_layer > 0) notes.push_back(owner + ": " + *too_short);
    }
  }
  for (std::size_t event = 0; event < scenario.events.size(); ++event) {
    for (const auto& [owner, replay] :
         replays_in(fmt::format("event {}", event + 1), scenario.events[event].loss, scenario)) {
      note_spots(owner, *replay);
    }
  }
}

void note_bitrates(const Setting& document, const Scenario& scenario,
                   std::vector<std::string>& notes) {
  const std::vector<Setting> tables =
      document[document["stream"] ? "stream" : "video"].list(kMaxLayers);
  for (std::size_t stream = 0; stream < tables.size(); ++stream) {
    if (!tables[stream]["sizes"] && !tables[stream]["files"]) continue;
    const std::string& name = scenario.video.streams[stream].name;
    const std::vector<double> kbps = scenario.layer_kbps();
    notes.push_back(fmt::format("with segments of {} ms, {} make layer_kbps = [{:.0f}] on average.",
                                scenario.segment_ms,
                                name.empty() ? "those bytes" : "the bytes of " + name,
                                fmt::join(scenario.video.ladder(stream).part_of(kbps), ", ")));
  }
}

void note_rows(const Scenario& scenario, std::size_t rows, std::vector<std::string>& notes) {
  if (rows > 1 && rows < scenario.segments) {
    notes.push_back(
        fmt::format("the run has {} segments, so the {} rows of sizes repeat from the top.",
                    scenario.segments, rows));
  }
  if (rows > scenario.segments) {
    notes.push_back(
        fmt::format("the run has {}, so only that many of the {} rows of sizes are planned.",
                    counted(scenario.segments, "segment"), rows));
  }
}

// For a standard carrier, before the planner has picked among its modes.
void note_channels_alike_in_all_modes(const Scenario& scenario, std::vector<std::string>& notes) {
  if (scenario.modes.size() < 2 || !scenario.coding.modes.empty()) return;
  const auto adds_nothing = [](const ModeLoss& mode) {
    return !mode.trace && mode.extra.ends().worst == 0;
  };
  for (const Group& group : scenario.groups) {
    const std::vector<ModeLoss>& modes = group.loss.modes;
    if (!group.loss.radio && std::ranges::count_if(modes, adds_nothing) > 1) {
      notes.push_back("group " + group.place_name() +
                      ": without sinr_db, it loses alike in each MCS or rate to which mode_loss "
                      "and mode_trace add nothing. Leave the carrier only those that you know.");
    }
    if (!modes.empty()) continue;
    notes.push_back("group " + group.place_name() +
                    ": without sinr_db, it loses no more in the fastest MCS or rate than in the "
                    "slowest. If its losses were measured, leave the carrier only that one.");
  }
}

void add_notes(const Scenario& scenario, std::vector<std::string>& notes) {
  if (scenario.packet_choice && scenario.air && scenario.air->on_ms > kMostLteSubframes) {
    notes.push_back(fmt::format(
        "an LTE cell gives broadcast at most {} subframes in {}. More take a carrier of their own, "
        "which is standard = \"5g-broadcast\".",
        kMostLteSubframes, kLteFrameMs));
  }
  if (lacks_room_for_budget(scenario)) {
    notes.push_back(fmt::format(
        "no rate with room for the budget keeps the promises, so the plan has all {} of {}.",
        counted(scenario.budget, "slot"), scenario.modes.front().name));
  }
  if (const std::string met = profiles_met(scenario); !met.empty()) {
    notes.push_back(
        "without fading.profile, the promise holds under each of the four, and phones "
        "meet the one that needs most: " +
        met + ".");
  }
  const double end_s = to_seconds(scenario.deadline_of(scenario.segments - 1));
  const auto note_late = [&](const auto& items, std::string_view noun) {
    const auto late =
        std::ranges::count_if(items, [&](const auto& item) { return item.at_s >= end_s; });
    if (late == 0) return;
    notes.push_back(fmt::format("the run ends at {} s, too early for {}.", to_text(end_s),
                                counted(late, noun)));
  };
  note_late(scenario.events, "event");
  note_late(scenario.faults, "fault");
  if (Itinerary(scenario).stays().size() < scenario.moves.size())
    notes.emplace_back(
        "a move has no effect where no segment begins during it, or where its share is no whole "
        "phone.");
}

// Gives each group the whole part of its exact share, and at least one phone. The rest go to the
// groups furthest below their share, or come from those furthest above (largest remainders).
void scale_phones(std::vector<Group>& groups, std::uint32_t old_total, std::uint32_t total) {
  if (total < groups.size() || total > kMaxPhones) {
    throw BadInput(fmt::format("--phones {}: must be from {}, one for each group, to {}", total,
                               groups.size(), kMaxPhones));
  }
  struct Share {
    Group* group;
    std::int64_t owed;  // In phones, times old_total.

    void give(std::int64_t phones, std::int64_t unit) {
      group->phones += phones;
      owed -= phones * unit;
    }
  };
  std::vector<Share> shares;
  std::int64_t left = total;
  for (Group& group : groups) {
    Share share{&group, std::int64_t{std::exchange(group.phones, 0)} * total};
    share.give(std::max<std::int64_t>(1, share.owed / old_total), old_total);
    shares.push_back(share);
    left -= group.phones;
  }
  for (; left > 0; --left) std::ranges::max_element(shares, {}, &Share::owed)->give(1, old_total);
  const auto need = [](const Share& share) {
    return std::pair(share.group->phones == 1, share.owed);
  };
  for (; left < 0; ++left) std::ranges::min_element(shares, {}, need)->give(-1, old_total);

  std::uint32_t first = 0;
  for (Group& group : groups) group.first_phone = std::exchange(first, first + group.phones);
}

}  // namespace

VideoPlayer changed_player(const Scenario& scenario, const std::vector<std::string>& settings) {
  Document document(fmt::format("player = {{ key_frame_every = {}, hold_s = {} }}",
                                scenario.player.key_frame_every, scenario.player.hold_s),
                    "the run's player");
  for (const std::string& setting : settings) {
    if (!trimmed(setting).starts_with("player")) {
      throw BadInput(fmt::format(
          "--set {}: only player.key_frame_every and player.hold_s can change after a run",
          setting));
    }
    document.set(setting, "--set " + setting);
  }
  try {
    document.root().allow_only({"player"});
    return read_player(document.root()["player"], scenario.video);
  } catch (const BadSetting& error) {
    throw BadInput(document.locate(error));
  }
}

LoadedScenario load_scenario(const ScenarioRequest& request, Scenario (*choose)(const Scenario&)) {
  const auto inputs = request.inputs ? request.inputs : std::make_shared<InputFiles>();
  const Document as_written(inputs->read(request.file, kMaxScenarioFileBytes), request.file);
  Document document = as_written;
  for (const std::string& setting : request.settings) document.set(setting, "--set " + setting);
  if (request.segments) document.set(fmt::format("segments={}", *request.segments), "--segments");
  for (const std::string& setting : request.varied)
    document.set(setting, "--vary " + setting, true);
  if (request.phones && document.varies(".phones")) {
    throw BadInput("--phones would scale the phones that --vary gives a group; leave one out");
  }

  LoadedScenario loaded;
  Scenario& scenario = loaded.scenario;
  const auto read = [&](const Document& from, const auto& reader) {
    try {
      FileAttachments attachments(request.file.parent_path(), *inputs, loaded.notes);
      reader(from.root(), attachments);
    } catch (const BadSetting& error) {
      throw BadInput(from.locate(error));
    }
  };
  std::set<std::size_t> video_lengths;
  read(document, [&](const Setting& root, FileAttachments& attachments) {
    scenario = read_scenario(root, attachments);
    video_lengths = attachments.video_lengths();
  });
  if (request.freeze) {
    read(as_written, [&](const Setting& root, Attachments& attachments) {
      assume_channels_of(root, document.root(), scenario, attachments);
    });
  }
  allow_for_delays(scenario, loaded.notes);
  note_bitrates(document.root(), scenario, loaded.notes);
  if (scenario.name.empty() && is_name(request.file.stem())) scenario.name = request.file.stem();
  if (request.phones) scale_phones(scenario.groups, scenario.phones(), *request.phones);
  scenario.seed = request.seed.value_or(scenario.seed);
  scenario.best_effort = request.best_effort;
  for (const std::size_t rows : video_lengths) note_rows(scenario, rows, loaded.notes);
  note_traces(scenario, loaded.notes);
  if (scenario.carrier && scenario.carrier->is_standard) {
    note_channels_alike_in_all_modes(scenario, loaded.notes);
    read(document, [&](const Setting& root, Attachments& /*attachments*/) {
      open_packet_choice(root, request.assume_independent, scenario);
    });
    if (choose != nullptr) scenario = choose(scenario);
  } else if (request.assume_independent) {
    assume_independent(scenario);
  }
  meet_neediest_profiles(scenario);
  add_notes(scenario, loaded.notes);
  // A file may be read for several groups, and again to freeze it.
  std::set<std::string> said;
  std::erase_if(loaded.notes, [&](const std::string& note) { return !said.insert(note).second; });
  return loaded;
}

}  // namespace layercast::inline scenario
