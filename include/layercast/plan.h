// Plans a broadcast from a scenario file, as `layercast plan` does.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace layercast::inline api {

// What a video encoder should keep each segment within: its layers' source packets, each at its
// layer's weight, add up to at most `slots`.
struct EncoderCap {
  std::uint32_t slots = 0;
  // For each layer, from the base up.
  std::vector<double> slots_per_packet;
  std::vector<std::uint32_t> packet_bytes;
};

// The same scenario gives the same plans on every CPU. Copies are cheap and share their work, and
// several threads may use one at once. Times count from the start of segment 0. They end after
// 292 years or just short of segment 2^32, and asking for a later one throws std::out_of_range.
class BroadcastPlan {
 public:
  // Each setting is KEY=VALUE, as `--set` takes it. Throws std::runtime_error for a bad scenario,
  // with the key, the line and the cause.
  explicit BroadcastPlan(const std::filesystem::path& scenario,
                         const std::vector<std::string>& settings = {});

  // What the user should know about the scenario, such as that a trace is too short.
  const std::vector<std::string>& notes() const;

  // Slots for each segment. On a standard carrier a packet may take several.
  std::uint32_t budget() const;
  // The least that keeps the promises: peak_budget(), unless the scenario sets `shed_peaks`.
  // Nothing if no budget within the limits does.
  std::optional<std::uint32_t> min_budget() const;
  // The least with which every segment keeps them by itself, so that no target is shed.
  std::optional<std::uint32_t> peak_budget() const;
  bool keeps_promises() const;

  // The bytes that the scenario gives each layer of a segment, from the base up. Past the
  // scenario's `segments` they repeat, so `keeps_promises()` holds for each whole round.
  std::vector<std::uint32_t> layer_bytes(std::uint32_t segment) const;

  // It is not proved for all sizes, so check them below. With `video.capped`, layer_bytes() are
  // within it. Nothing if no layer is promised, if no budget or no video keeps the promises, or
  // with `coding.packets`.
  std::optional<EncoderCap> cap() const;
  // These layers' bytes, scaled down alike until they have a certificate, and are within the cap
  // if the video is `capped`. A PacketEncoder accepts the result. Nothing if a hundredth of them
  // has none. Throws std::invalid_argument unless each of the scenario's layers has a size.
  std::optional<std::vector<std::uint32_t>> cut_to_fit(
      const std::vector<std::uint32_t>& bytes) const;

  // No packet of this segment or a later one is on air before this.
  std::chrono::nanoseconds start(std::uint32_t segment) const;
  // When a phone must have decoded the segment.
  std::chrono::nanoseconds deadline(std::uint32_t segment) const;

  // For Layercast's own programs, which have a planner already.
  struct State;
  explicit BroadcastPlan(std::shared_ptr<const State> state);

 private:
  friend class PacketEncoder;
  std::shared_ptr<const State> state_;
};

}  // namespace layercast::inline api
