// In a run with stand-ins, the part of the ring that tells who is played in each segment: how many
// of the host's own places, and which guests. Only the host writes it.
//
//   | edition | row 0 | row 1 | ...          segment s lies in row s % rows
//
//   a row:  | own places | count of guests | a phone's number for each guest |
//
// The rows hold the first segments that are unsealed. Once a block is published, its list only
// grows, so a guest's position in it can name its result.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "core/base/bytes.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline receiver {

// For a host that has so many of its machine's cores.
std::uint32_t guest_receivers_for(double cores);
// More than it could ever play in a frame, or else all the phones of other hosts.
std::uint32_t most_guests_for(const RunSettings& settings, std::uint32_t host, double cores);

// All zero in a run without stand-ins.
struct SeatingShape {
  std::uint32_t rows = 0;
  std::uint32_t guest_receivers = 0;
  std::uint32_t most_guests = 0;

  static SeatingShape of(const RunSettings& settings, std::uint32_t host, double cores);

  std::size_t bytes() const;
  // Of each guest receiver's result table.
  std::uint32_t columns() const;
};

class Seating {
 public:
  // `memory` has the shape's bytes(), and starts out zeroed.
  Seating(ByteSpan memory, const SeatingShape& shape);

  const SeatingShape& shape() const { return shape_; }
  bool exists() const { return shape_.rows > 0; }

  // It changes after the lists have. Whoever reads it first sees them at least as they were then.
  std::uint32_t edition() const;
  void next_edition();

  // The host plays so many of its places, from the first of its HandoverOrder. A change counts from
  // the next cohort on.
  std::uint32_t own_places(std::uint32_t segment) const;
  void set_own_places(std::uint32_t segment, std::uint32_t places);

  std::uint32_t guests(std::uint32_t segment) const;
  std::uint32_t guest_at(std::uint32_t segment, std::uint32_t position) const;
  // Set the new guests first, and then their count.
  void set_guest_at(std::uint32_t segment, std::uint32_t position, std::uint32_t phone);
  void set_guests(std::uint32_t segment, std::uint32_t count);

 private:
  std::atomic<std::uint32_t>& word(std::uint32_t segment, std::size_t of_the_row) const;

  std::span<std::atomic<std::uint32_t>> words_;
  SeatingShape shape_;
};

}  // namespace layercast::inline receiver
