#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace layercast::inline channel {

// The measured fate of a row of packets. Never empty.
class LossTrace {
 public:
  // 1 for each packet lost and 0 for each received.
  explicit LossTrace(std::vector<std::uint8_t> lost, std::string source = "");

  // The file and the column that it was read from, in words.
  const std::string& source() const { return source_; }

  std::span<const std::uint8_t> lost() const { return lost_; }
  std::size_t packets() const { return lost_.size(); }
  std::size_t losses() const { return losses_; }
  double mean_loss() const { return static_cast<double>(losses_) / static_cast<double>(packets()); }
  // Runs of lost packets.
  std::size_t outages() const { return outages_; }
  std::size_t longest_outage() const { return longest_outage_; }

 private:
  std::vector<std::uint8_t> lost_;
  std::string source_;
  std::size_t losses_ = 0;
  std::size_t outages_ = 0;
  std::size_t longest_outage_ = 0;
};

}  // namespace layercast::inline channel
