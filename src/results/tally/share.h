// Shares, and how sure they are.
#pragma once

#include <cstdint>
#include <optional>

namespace layercast::inline results {

// Nothing if the whole is 0.
std::optional<double> share_of(std::uint64_t part, std::uint64_t whole);

struct ShareInterval {
  double low = 0;
  double high = 0;
};

// How far a group's misses may hang together.
struct Correlation {
  // Stretches of this many segments are as good as independent, but for each phone's own history.
  std::uint32_t batch_segments = 1;
  // Whether one phone's segments depend on each other. Runs in which they do not, those of 0.2.0,
  // get Wilson's limits as they are.
  bool within_phones = false;
  // Whether a batch is long enough to show that too.
  bool batches_hold_own_fades = false;
  // What one fade may cost that the run happened not to meet, in segments of the whole group.
  double unseen_segments = 0;
  // Where moves put most outcomes in a few segments: the share of the run that is as good a sample.
  double effective_share = 1;
};

// What misses that come rarely and many at once may cost, whether or not the run met any.
struct Unmet {
  // What they add to the variance of the number of misses, for each outcome.
  double variance = 0;
  // The most that one may cost of those whose chance is not known, in segments of the whole group.
  double clump = 0;
  // What chance adds, either way, to the variance of the sum of the segments' shares where events
  // are too short to show it.
  double scatter = 0;
};

// A 95% confidence interval for the share reached: Wilson's score interval on the effective number
// of outcomes, which is p(1-p) over the variance of the share, at most the real number, and scaled
// by (z/t)^2 for few clusters (after Korn and Graubard, 1998).
//
// The variance is that of a ratio estimator with clusters in two ways (Cameron, Gelbach and Miller,
// 2011): by batches of segments, whose phones share a plan, its coefficients, fades and faults; and
// by phones, whose segments share a seat and long fades. The lower limit also allows that
// further misses come a whole fade at a time, and for any variance that is known beforehand.
class ShareSample {
 public:
  explicit ShareSample(Correlation correlation = {}) : correlation_(correlation) {}

  // Each outcome is added twice: with its segment, in the order of time, and with its phone.
  void add_segment(std::uint64_t reached, std::uint64_t present);
  void add_phone(std::uint64_t reached, std::uint64_t present);

  // The channel changes here by design, so the difference to what came before is no chance. It
  // counts as chance all the same where the periods are too short to show what chance does.
  void begin_period();

  // Nothing until two segments have had a phone present.
  std::optional<ShareInterval> interval(Unmet unmet = {}) const;

 private:
  // Sums over clusters. Misses are few, so their squares lose no digits.
  struct Clusters {
    std::uint64_t count = 0;
    double present = 0;
    double missed = 0;
    double present_squared = 0;
    double missed_squared = 0;
    double missed_by_present = 0;

    void add(double its_missed, double its_present);
    // Of the number of misses in all of them. 0 with fewer than two.
    double variance() const;
  };

  void close_batch();
  void close_run();
  ShareInterval interval_of_closed(Unmet unmet) const;

  Correlation correlation_;
  Clusters segments_;
  Clusters batch_;   // The segments of the one in hand.
  Clusters period_;  // The batches of the one in hand.
  Clusters phones_;
  // Of the periods before.
  double variance_in_time_ = 0;
  std::uint64_t degrees_in_time_ = 0;
  // Of those degrees, the ones among batches that no change has cut short.
  std::uint64_t whole_degrees_ = 0;
  std::uint64_t whole_in_period_ = 0;
  // The batch in hand, and all, as if the channel never changed.
  Clusters uncut_batch_;
  Clusters uncut_;
};

}  // namespace layercast::inline results
