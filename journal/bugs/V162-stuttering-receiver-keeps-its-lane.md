# V162: With a full crowd and a margin of 50 ms, a receiver that is stopped over and over makes others miss

Status: open
Found by: an independent tester, a model.

## How it showed

One of 40 receivers got SIGSTOP for 20 ms at a time. The others in its lane missed 45,500 and 19,192 outcomes. 0.6.0 misses none, so the lanes of T107 caused it.
They stay, since one plain pause of a host cost outcomes without them.

## Cause

By reading: each cohort books the lane anew, so a holder never loses it, however slowly it plays.

## Fix

None was tried. Let a receiver play anyway once it has waited an eighth of a block behind one holder.

## Cost

None.

## Test

`tests/cases`, case V162, which is expected to fail.
