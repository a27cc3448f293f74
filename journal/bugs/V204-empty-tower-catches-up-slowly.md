# V204: With long segments, a tower on an empty disk is slow to stand in for the other

Status: open
Found by: a model's reading of the fix of [V173](V173-rolling-restart-starves-the-feed.md), and then on processes.

## How it showed

As V173, but the first tower came back on an empty disk, and the second stayed down. The host's gap was `in_doubt`.

## Cause

Nothing tells that tower which slots were sent, so it paces them all, and needs the lead and the head start to reach new ones.

## Fix

We built a tower that paces nothing while nobody reads. The schedule `both_towers_down` then failed in its one run, on a machine with a load of about 200.
It also failed without that change under such load, so the trial says nothing, and the change was not kept. It is today's condition in `Transmitter::send` without its second half.

## Cost

None.

## Test

`tests/cases`, case V204, which is expected to fail.
