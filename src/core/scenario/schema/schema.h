// What a scenario's keys mean and which values they take. A scenario file and a run's stored
// settings are both documents of this one schema, so both pass the same checks.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "core/scenario/limits.h"
#include "core/scenario/packet_choice.h"
#include "core/scenario/scenario.h"
#include "core/scenario/schema/setting.h"

namespace layercast::inline scenario {

// In the order of their enums.
inline constexpr std::array<std::string_view, 3> kSchemeNames{"auto", "systematic", "plain"};
inline constexpr std::array<std::string_view, 4> kFaultNames{"kill", "restart", "pause", "cut"};
inline constexpr std::array<std::string_view, 2> kProtectNames{"worst-phone", "group"};
inline constexpr std::array<std::string_view, 2> kBearerNames{"free", "fixed"};
inline constexpr std::array<std::string_view, 2> kSigningNames{"packet", "layer"};

inline constexpr Bounds kIntervalsMs{kMinIntervalMs, kMaxIntervalMs};
inline constexpr Bounds kCarrierSize = Bounds::above(0, 1e9);
inline constexpr Bounds kSinrDb{-kMaxSinrDb, kMaxSinrDb};

// A table may have only one key from each of these sets.
inline constexpr std::array<std::string_view, 2> kPayloadSources{"packet_bytes", "block_bytes"};
inline constexpr std::array<std::string_view, 4> kVideoSources{"layer_kbps", "layer_packets",
                                                               "sizes", "files"};
inline constexpr std::array<std::string_view, 3> kLossSources{"loss", "gilbert_elliott", "trace"};
inline constexpr std::array<std::string_view, 4> kBurstSources{"burst_ms", "burst_packets",
                                                               "gilbert_elliott", "trace"};

// Reads the four values that stand for bulky data. A scenario file names other files there,
// and stored settings hold the data itself.
class Attachments {
 public:
  virtual ~Attachments() = default;
  virtual std::vector<LayerSizes> read_sizes(const Setting& sizes, const Setting& columns,
                                             std::uint32_t segment_ms) = 0;
  // Without `segments`, all that there are.
  virtual Video read_files(const Setting& files, std::optional<std::uint32_t> segments) = 0;
  virtual TraceReplay read_trace(const Setting& trace) = 0;
  virtual SeatMap read_seats(const Setting& table) = 0;
  // Stored settings also have keys that only Layercast writes.
  virtual bool are_stored() const { return false; }
};

// Throws BadSetting.
Scenario read_scenario(const Setting& document, Attachments& attachments);

// Has the planner assume, for each group, the channel that `document` gives it, with that
// document's thresholds. The scenario was read from `changed`.
void assume_channels_of(const Setting& document, const Setting& changed, Scenario& scenario,
                        Attachments& attachments);

// The last step for a standard carrier, whose channels are still those of one subframe. It leaves
// the scenario in the sturdiest shape.
void open_packet_choice(const Setting& document, bool assumes_independent, Scenario& scenario);

// The parts of read_scenario. Each relies on the fields that come before its own in Scenario.
std::optional<Carrier> read_own_carrier(const Setting& table, std::size_t modes, bool is_stored);
void read_budget(const Setting& document, Scenario& scenario);
// These four are for a carrier with a standard.
Standard read_standard(const Setting& table);
// Those that the document allows: at least one, the sturdiest first and the roomiest last.
std::vector<PacketShape> read_packet_shapes(const Setting& document, std::uint32_t segment_ms);
// For the modes of `carrier`, with the document's own thresholds and margin.
void read_standard_thresholds(const Setting& document, const Setting& carrier, Scenario& scenario);
std::optional<AirWindows> read_standard_air(const Setting& document, const Scenario& scenario);
std::optional<AirWindows> read_air(const Setting& table, const Scenario& scenario,
                                   const Attachments& attachments);
// The video also settles `segments`, if the document does not.
void read_video(const Setting& document, Scenario& scenario, Attachments& attachments);
void read_capping(const Setting& table, Video& video);
std::optional<Cap> read_cap(const Setting& table, bool is_stored, const Video& video);
// As a run stores it, and as `plan` prints it.
nlohmann::json cap_document(const Cap& cap);
Coding read_coding(const Setting& table, const Scenario& scenario);
std::vector<Group> read_groups(const Setting& document, const Scenario& scenario,
                               Attachments& attachments);
ChannelEvent read_event(const Setting& table, const Scenario& scenario, Attachments& attachments);
std::vector<CrowdMove> read_moves(const Setting& list, const Scenario& scenario);
// Refuses any key that is neither a channel's nor among `other_keys`.
LossModel read_channel(const Setting& table, std::vector<std::string_view> other_keys,
                       const Scenario& scenario, Attachments& attachments);
std::optional<SharedFades> read_shared_fades(const Setting& table);
// Only a group has these keys.
inline constexpr std::array<std::string_view, 7> kRadioKeys{
    "sinr_db", "fading", "drift_db", "drift_s", "antennas", "antenna_correlation", "sinr_of"};
inline constexpr std::array<std::string_view, 2> kSinrOfNames{"phone", "antenna"};
std::optional<RadioLink> read_radio_link(const Setting& table, const Scenario& scenario,
                                         Attachments& attachments);
VideoPlayer read_player(const Setting& table, const Video& video);

// Then the model's own process is the first mode's trace, and is not written.
bool has_trace_for_each_mode(const LossModel& model);
// The file and column of each spot, the best first: of the group's trace, and then of each mode's.
std::vector<std::string> trace_sources(const LossModel& model);

// Refuses the setting that asks for them if the scenario has no modes.
std::vector<std::string_view> mode_names(const Setting& asking, const Scenario& scenario);

// The video that one packet can have in so many of a standard's blocks, with the document's
// `overhead_bytes`. It may be 0.
std::uint32_t payload_of_blocks(std::uint32_t block_bytes, std::uint32_t blocks,
                                const LinkHeaders& link, const Setting& document);
std::uint32_t read_payload(const Setting& mode, const Setting& document);
void refuse_idle_overhead(const Setting& document);

// Short UTF-8 text on one line.
bool is_name(const std::string& text);
// The name of a group or a mode, which may not be empty.
std::string read_item_name(const Setting& name);

}  // namespace layercast::inline scenario
