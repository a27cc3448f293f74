#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace layercast::inline channel {

// The measured fate of a row of packets. Never empty.
class LossTrace {
 public:
  // 1 for each packet lost and 0 for each received.
  explicit LossTrace(std::vector<std::uint8_t> lost);

  std::span<const std::uint8_t> lost() const { return lost_; }
  std::size_t packets() const { return lost_.size(); }
  std::size_t losses() const { return losses_; }
  double mean_loss() const { return static_cast<double>(losses_) / static_cast<double>(packets()); }

 private:
  std::vector<std::uint8_t> lost_;
  std::size_t losses_;
};

}  // namespace layercast::inline channel
