// The messages of standins.proto, which tells their order and meaning.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "cluster/standins/seats.h"
#include "os/clock.h"

namespace layercast::inline standins {

struct HostBeat {
  std::uint64_t run = 0;
  std::uint64_t incarnation = 0;
  std::uint64_t version = 0;
  Instant host_time;
  bool is_able = false;
  bool is_steady = false;
  std::uint32_t carries = 0;
  std::uint32_t plays = 0;
  std::uint32_t room = 0;
  GuestSeats guests;
  std::uint32_t reserve = 0;
  std::uint32_t lapsed_places = 0;
  GuestSeats lapsed_guests;

  bool operator==(const HostBeat&) const = default;
};

struct GuestOrder {
  std::uint64_t run = 0;
  std::uint64_t incarnation = 0;
  std::uint64_t version = 0;
  Instant host_time;
  std::uint32_t plays = 0;
  GuestSeats guests;

  bool operator==(const GuestOrder&) const = default;
};

struct Vouch {
  std::uint64_t run = 0;
  std::uint32_t collector = 0;
  Instant collector_time;
  Instant host_time;
  Duration round_trip{};
  std::vector<std::uint8_t> covered;

  void add(std::uint32_t home);
  bool covers(std::uint32_t home) const;
  // As a host passes it on, by whose clock it came then.
  Vouch received_at(Instant now) const;

  bool operator==(const Vouch&) const = default;
};

struct BatchPreview {
  std::uint64_t run = 0;
  // Of the batch.
  std::uint64_t incarnation = 0;
  std::uint32_t segment = 0;
  std::vector<char> sealed;

  bool operator==(const BatchPreview&) const = default;
};

using StandInMessage = std::variant<HostBeat, GuestOrder, Vouch, BatchPreview>;

std::string serialize(const StandInMessage& message);

// Throws BadInput unless the bytes are one well-formed message.
StandInMessage parse_stand_in_message(std::string_view bytes);

}  // namespace layercast::inline standins
