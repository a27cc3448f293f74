# S521: Unicast ignored streams and moves

Status: fixed
Found by: a reviewer of streams and moves, who is a model, before any release had them.

## How it showed

Its budget was 150,624 slots whether or not everybody moved. With streams of 80 and 240 kbit/s, its mean was 80 and not 160.

## Cause

It counted each phone at home, and took every target's bitrate from the first stream.

## Fix

It is costed for each segment, with the phones where they then are, and each with its own stream.

## Test

`tests/cli/test_crowd_figures.py`: the two tests of unicast.
