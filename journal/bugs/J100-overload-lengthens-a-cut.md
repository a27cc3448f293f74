# J100: Overload turns a brief cut into absence

Status: fixed
Found by: the lab's judge, in a trial of `brief_cuts_and_pauses` on an overloaded machine.

## How it showed

A host was `cut_off` for a segment after a cut of 1.18 s. Its batch claimed that it had heard nobody for over 2 s. With a
host that is starved as such a cut heals, 3 runs of 4 were `kept` with three or four segments `cut_off`.

## Cause

A silence lasted until the next message, and counted whole if the host had been idle for half of it. So two things
could lengthen a cut past 1.5 s: the host's own wait for a CPU, and peers that were slow to shake hands. The saved trial does
not show which it was. We reproduced the first, and have the second only in a unit test.

## Fix

The 1.5 s must now be a silence of the network.

- It ends when a peer's kernel takes a connection, which no load holds up.
- It is dated back by the time that the host has lately waited for a CPU. An equal time of idling makes that up.
- A host redials the collector that answered last after 0.6 s, and no longer 1 s, so that it learns of a healed cut in time.

After a silence that was long enough, the handshakes still count with it. Otherwise every true cut on a distant network would end in misses.

We first thought of taking all busy time off the silence. A true cut of 2 s on a host that is a third busy would then count
against the share. Only the busy time at the end matters, since the host has looked again after all the rest.

Pausing the peers in place of starving them did not reproduce it: the feed was back within the lead. Starving the host
for 1.5 s did not either, since it was then busy for over half of the silence.

## Cost

A true cut of just under 1.5 s that costs slots is now a miss where the handshakes used to carry it over the limit.

## Test

`tests/cases`, case J100. `ContactLogTest.NorDoesAWaitForTheCpuLengthenABriefCut` and the two tests after it.

## The opposite error

`first_tier_over_tcp` had once blamed `feed` for a host that was truly cut. We ran it beside `hosts_over_tcp` on two shared cores,
with a load of 70 to 185 on the machine, once before this fix and once after. Both times true cuts and pauses became `missed` or `feed`, and the
run was `broken`. On four cores it passed. We did not trace each outcome. By the rules, a host that waits for a CPU
through most of a silence has no claim, and overloaded peers leave its feed dry beside the fault. That errs against the
promise, on a machine that is past its limit of enough CPU, so we left it.
