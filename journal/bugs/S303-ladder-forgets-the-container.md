# S303: An encoder that obeys the ladder can exceed it

Status: fixed
Found by: an independent tester of real video, who is a model.

## How it showed

For 8,000 bytes the ladder advised `-maxrate 51k -bufsize 12k`. x265 obeyed, and 4 of 12 imported segments had up to 8,543.
Under the advice for 26,512 bytes, libvpx gave up to 84,131 where noise set in. The ladder also listed a middle rendition that
no plan of it sends, and did not say so.

## Cause

Each imported segment has a container and the codec's headers, about 3,000 bytes with x265. libvpx takes the options as aims.
Only layers above the highest target counted as not promised.

## Fix

For imported video, `ladder` measures the first segment's container and takes it off. It names the encoders that obey, and each
rendition that gets no slots. We know of no option that makes libvpx obey.

## Test

`test_the_ladder_leaves_room_for_the_container` in `tests/cli/test_import.py`.
