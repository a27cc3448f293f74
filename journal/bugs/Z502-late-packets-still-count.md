# Z502: Late packets could still count as received

Status: fixed
Found by: a model's test of 084e8ae8. It is what the fix of Y5 left, and 0.7.0 has it too.

## How it showed

| The file's times show | Slots | Should be |
|---|---|---|
| Runs of 100 packets that are 1.2 s late. Only some counted as lost, although the note said that all did. | 156 | 213 |
| A link that holds packets for 2 s. It was refused, and the offered `"!none"` then hid the outages. | 103 | 243 |
| A queue that grows to 3 s and drains in order, with times of sending and of arrival | 103 | None is enough |

## Cause

A packet was late only by the time since others had overtaken it. That is none at all in a queue, and too little at the start of a long run.

## Fix

A packet's *lag* is its time less its place at the sender's interval. Two more rules use it:

- If the lag rises by over half a second at once, and falls back in a burst or by being overtaken, the packets between were held. This also holds under
  `"!none"`, since a clock that was set does not fall back. It replaces the refusal of held flags.
- Of two columns of times, a lag that comes and goes in only one is a delay, however slowly it came. The sender's own pace would show in both.

## What we did not build

Any lag that comes and goes could count as a delay, with one column too. That is the shortest rule, but a sender that slows and then hurries gives the same file,
and video is sent like that. So a queue that grows slowly still needs the times of sending, or a column of delays. A queue that never drains looks like a slower sender.

With a sender whose pace swings by 40%, a sudden delay is refused, or counts up to 40% too many as late. Both are on the safe side.

The rules cost the reader 38 lines, which takes it past the 5,682 that we meant it to keep to. We found only a few to delete for them.
[The next check](../checks/files-plans-and-outputs.md#the-readers-length) brought it back.

## Test

Cases Z502 and Z502b. The second crosses six kinds of delay with an even and an uneven sender, and has clocks that were set.
