# T205: Phones that nothing struck are `cut_off`, and a run with unconfirmed decodes is `kept`

Status: fixed
Found by: an independent tester of hosts and the feed, who is a model.

## How it showed

Three machines had a collector each. The towers were on two, and the hosts on the third. The operator ended, and both towers died near the end.
480 outcomes were `cut_off`, and the run was `kept`.

## Cause

A batch named only the collectors that were apart from its host and from both towers, which left none. The verdict took a batch that named none for
proof of a cut. By reading, a restart or a pause gave the same false proof.

## Fix

A cut now needs the host's own word. The mark of [T110](T110-reboot-excuses-the-past.md) names the collectors for which it listened in vain while the reading was due, and
one of those must have answered a tower or a host with the block. A batch names every collector that it heard on another machine.

Those beside a tower are named apart. At first they also spoke for the towers, and the schedule `feed_cut_with_a_collector_beside_a_tower` then found
a failed feed called `cut_off`.

## Cost

None. Runs of 0.6.0 keep the old rule.

## Test

`tests/cases`, case T205.
