# L5: The multicast example says "Sent" for bytes that it never sends

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

With a third layer that no group is promised, the sender said `Sent 300000 bytes` with status 0. A receiver that lost nothing
gave up with 112,492 bytes missing, however many rounds were sent.

## Cause

The file was dealt to every layer of the scenario. A layer above every target is sent only if there is room, and the sender never
looked at `layers_sent`.

## Fix

The sender first encodes a trial segment, and gives no bytes to the layers that it sheds. It repeats that until none is shed, since
other sizes get another plan. A round's last segment is smaller, and is planned anew too. So each real segment is checked as well,
and one that would drop a piece stops the sender with status 2.

[L22](L22-multicast-last-segment.md) then showed that other sizes are the wrong way: shed layers now keep their size, and carry padding.

A refusal of such scenarios would have been shorter, but they can carry the file.

## Cost

One or two more segments are encoded before the start.

## Test

`tests/cases`, case L5. The tester's script accepted a refusal too. The case demands the file.

The tester's own script compiles the example from a list of its files. So the sender's `Carousel` is a header, and that list still holds.
