#include "cluster/net/path_gauge.h"

#include <algorithm>

namespace layercast::inline net {
namespace {

// What the earlier receipts still weigh after each new one.
constexpr double kMemory = 0.75;
// Counted in with what was measured: this many datagrams, of which one was lost.
constexpr double kAssumedSent = 100;
// Fewer datagrams than this say nothing about congestion.
constexpr double kFewestForStrike = 20;

}  // namespace

void PathGauge::hear(DatagramReceipt receipt) {
  if (receipt.highest <= last_.highest) return;
  const auto sent = static_cast<double>(receipt.highest - last_.highest);
  const double lost = sent - static_cast<double>(receipt.count - last_.count);
  last_ = receipt;
  trust_ = kTicksOfTrust;
  // A pause or a cut loses everything for a moment, and says little about what comes next.
  sent_ = kMemory * sent_ + sent;
  lost_ = kMemory * lost_ + std::clamp(lost, 0.0, kMostLoss * sent);
  strikes_ = sent >= kFewestForStrike && lost > kMostLoss * sent ? strikes_ + 1 : 0;
  if (strikes_ >= kStrikes) rest_ = kTicksOfRest;
}

void PathGauge::tick() {
  trust_ = std::max(0, trust_ - 1);
  rest_ = std::max(0, rest_ - 1);
}

double PathGauge::loss() const { return (lost_ + 1) / (sent_ + kAssumedSent); }

}  // namespace layercast::inline net
