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
  std::vector<std::uint8_t> covered;

  void add(std::uint32_t home);
  bool covers(std::uint32_t home) const;

  bool operator==(const Vouch&) const = default;
};

using StandInMessage = std::variant<HostBeat, GuestOrder, Vouch>;

std::string serialize(const StandInMessage& message);

// Throws BadInput unless the bytes are one well-formed message.
StandInMessage parse_stand_in_message(std::string_view bytes);

}  // namespace layercast::inline standins
