// Every time that the feed goes by. The lead pays for all the others: a fault is noticed after
// kSilence, and the rest of the lead is for finding another way and fetching what was missed.
#pragma once

#include "os/clock.h"
#include "results/format/lead.h"

namespace layercast::inline feed {

// A bundle holds the slots of this much air time.
inline constexpr Duration kBundlePeriod = std::chrono::milliseconds(20);

// From one heartbeat to the next.
inline constexpr Duration kBeat = std::chrono::milliseconds(100);

// A node that is silent for this long is lost, and a slot that was offered this long ago is late.
// It outlasts one retransmission by TCP.
inline constexpr Duration kSilence = 4 * kBeat;

// For this long at most, a host that has just started puts finding the feed and starting its
// receivers before all else. See journal/bugs/Z2100-*.md.
inline constexpr Duration kTimeToResume = 4 * kBeat;

// How long a spare relay gets to prove of use.
inline constexpr Duration kSpareTrial = std::chrono::seconds(1);

// A host goes back to a preferred relay that has been sound for this long.
inline constexpr Duration kProbation = std::chrono::seconds(5);

// The lead absorbs less time away than this, so that excuses no missing slot. Even an idle link is
// never quiet for so long.
inline constexpr Duration kShortestCut = std::chrono::milliseconds(1500);

// After a run's last deadline, a host has this long to seal before another run may take the air.
inline constexpr Duration kTimeToSeal = std::chrono::seconds(1);

// From a run's last deadline to the towers' last roll. The links of a machine that was lost before
// it had reported have closed well before then.
inline constexpr Duration kLastRoll = std::chrono::milliseconds(5500);

// From one question about the run time to the next, once the time is known well.
inline constexpr Duration kTimeQuestionGap = std::chrono::seconds(1);

// A vote on the time lasts until the peer's next answer is well overdue.
inline constexpr Duration kVoteLife = 5 * kTimeQuestionGap / 2;

// An operator that falls further behind than this has stood still, and is put right.
inline constexpr Duration kLeastFreeze = std::chrono::milliseconds(5);

// How long a node waits for a peer with a vote on the time, before it takes that from its own disk,
// and from its children.
inline constexpr Duration kWaitBeforeDisk = kSilence;
inline constexpr Duration kWaitBeforeChildren = kWaitBeforeDisk + 2 * kBeat;
// From a child's first answer about the time, a tower waits this long for the others'.
inline constexpr Duration kPollOfChildren = 3 * kBeat;

}  // namespace layercast::inline feed
