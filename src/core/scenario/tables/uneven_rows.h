// Rows that come in bursts, at random, or at a varying rate. How many of them there are in a while
// says nothing. Only a gap that is longer than their usual pauses shows that some are missing.
#pragma once

#include "core/scenario/tables/clock_step.h"

namespace layercast::inline scenario {

// With the mean step, which is NaN if the ticks have no pauses.
Clock uneven_clock(const std::vector<Tick>& ticks, double interval_ms);

// The same, if most rows follow each other by the `usual` step, and much time passes in pauses.
// Outages look alike, but it is then not the mean that is the interval.
std::optional<Clock> bursty_clock(const std::vector<Tick>& ticks, double usual,
                                  const RowPace& pace);

// Whether rows often gain for good on both that step and the interval, and often fall behind.
// Missing rows explain only the one, doubled rows only the other, and delays neither.
bool has_varying_rate(const std::vector<Tick>& ticks, double step, double interval_ms);

// Where jitter or pauses hide single rows, long stretches still show the step. If they never gain
// on the interval, and fall behind it by fits and starts, rows are missing, and the interval is the
// step.
Clock by_stretches(const std::vector<Tick>& ticks, Clock clock, double interval_ms, bool is_time);

}  // namespace layercast::inline scenario
