# T603: `played_kbps` is wrong for every stream but the first

Status: fixed
Found by: an independent tester, a model.

## How it showed

Viewers of a second stream played 181.1 kbit/s by the export, and 0 by the verdict.

## Cause

What a player held back was sized by the first stream's layers.

## Fix

The index counts from the first layer of the phone's own stream.

## Cost

None.

## Test

`tests/cli/test_player.py`, `test_a_second_stream_is_played_at_its_own_bitrates`.
