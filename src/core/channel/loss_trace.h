#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

namespace layercast::inline channel {

// A packet's fate. Any higher one says that the link held it for up to so many steps longer than
// the quickest packets. Receivers wait for one step anyway.
inline constexpr std::uint8_t kHeardPacket = 0, kLostPacket = 1;
inline constexpr std::uint32_t kDelayStepMs = 10;
// A longer delay cannot be told from a sender's pause or a clock that was set, and counts as a
// loss.
inline constexpr double kLongestDelayMs = 500;

std::uint8_t fate_after(double delay_ms);
constexpr std::uint32_t delay_ms_of(std::uint8_t fate) {
  return fate > kLostPacket ? fate * kDelayStepMs : 0;
}
constexpr bool is_heard_within(std::uint32_t delay_ms, std::uint8_t fate) {
  return fate != kLostPacket && delay_ms_of(fate) <= delay_ms;
}

// The measured fate of a row of packets. Never empty.
class LossTrace {
 public:
  // Held packets count as received. Those of a loaded scenario's traces are all in time.
  explicit LossTrace(std::vector<std::uint8_t> fates, std::string source = "");

  // The file and the column that it was read from, in words.
  const std::string& source() const { return source_; }

  std::span<const std::uint8_t> fates() const { return delay_ms_ > 0 ? fates_ : lost_; }
  // The longest.
  std::uint32_t delay_ms() const { return delay_ms_; }
  // 1 for each packet lost and 0 for each received.
  std::span<const std::uint8_t> lost() const { return lost_; }
  std::size_t packets() const { return lost_.size(); }
  std::size_t losses() const { return losses_; }
  double mean_loss() const { return static_cast<double>(losses_) / static_cast<double>(packets()); }
  // Runs of lost packets.
  std::size_t outages() const { return outages_; }
  std::size_t longest_outage() const { return longest_outage_; }
  // Better spots have lower ones.
  std::pair<double, std::size_t> rank() const { return {mean_loss(), longest_outage_}; }

 private:
  std::vector<std::uint8_t> lost_;
  std::vector<std::uint8_t> fates_;
  std::uint32_t delay_ms_ = 0;
  std::string source_;
  std::size_t losses_ = 0;
  std::size_t outages_ = 0;
  std::size_t longest_outage_ = 0;
};

}  // namespace layercast::inline channel
