// A replay has its packets at even times. A log's need not have been.
#pragma once

#include <array>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Lays stretches of time end to end. Rounding adds up neither in the time that is lost nor in the
// rest, so the mean loss is kept, and so is each outage to within one packet.
class EvenReplay {
 public:
  explicit EvenReplay(const Table& table) : table_(table) {}

  void add(double packets, std::uint8_t fate) {
    const bool is_lost = fate == kLostPacket;
    const double whole = std::max(std::floor((owed_[is_lost] += packets) + 0.5), 0.0);
    table_.check_limit(std::fmin(lost_.size() + whole, 0x1p53), kMaxTracePackets, "packet");
    lost_.insert(lost_.end(), static_cast<std::size_t>(whole), fate);
    owed_[is_lost] -= whole;
  }

  // Never empty.
  std::vector<std::uint8_t> take() {
    if (lost_.empty()) lost_.push_back(owed_[1] > owed_[0]);
    return std::move(lost_);
  }

 private:
  const Table& table_;
  std::vector<std::uint8_t> lost_;
  std::array<double, 2> owed_{};
};

}  // namespace layercast::inline scenario
