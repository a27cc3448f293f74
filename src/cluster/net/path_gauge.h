// Judges from the other end's receipts whether datagrams reach it, and how many are lost.
//
// Datagrams go out at the rate of their messages, with no congestion control. So this is also a
// circuit breaker in the sense of RFC 8084: a path that keeps losing many is left alone for a
// while.
#pragma once

#include <cstdint>

namespace layercast::inline net {

// Datagrams are numbered from 1.
struct DatagramReceipt {
  std::uint64_t highest = 0;
  std::uint64_t count = 0;
};

class PathGauge {
 public:
  // Each end sends a receipt at every tick.
  static constexpr int kTicksOfTrust = 3;
  static constexpr int kTicksOfRest = 60;
  // The path rests after this many receipts in a row that each show more than this loss.
  static constexpr int kStrikes = 3;
  static constexpr double kMostLoss = 0.2;

  void hear(DatagramReceipt receipt);
  void tick();

  bool is_usable() const { return trust_ > 0 && rest_ == 0; }
  // Over the last few receipts. A path that has carried little is taken to lose 1%.
  double loss() const;

 private:
  DatagramReceipt last_;
  double sent_ = 0;
  double lost_ = 0;
  int trust_ = 0;
  int rest_ = 0;
  int strikes_ = 0;
};

}  // namespace layercast::inline net
