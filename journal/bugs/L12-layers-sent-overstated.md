# L12: `encode_segment` sends what the manual says it does not, and overstates `layers_sent`

Status: fixed
Found by: an independent tester of the library, who is a model.

## How it showed

A base that was too large got the whole budget, though nobody could decode it. So did a segment of empty
layers. With a plain code over GF(2), a receiver that lost nothing got fewer layers than `layers_sent` in 13
segments of 60.

## Cause

The encoder sent every slot of the plan, which a tower fills so that phones hear headers. `layers_sent`
counted packets, and not their rank.

## Fix

A layer that no receiver can get has no packets, and nor has a segment of empty layers. Where a code does not
send the source packets, the encoder runs its own packets through the decoder to count the layers. We weighed
correcting the sentence on empty segments instead, but programs that follow the manual expect no packets.

## Cost

With `scheme = "plain"`, the sender also decodes each segment once. It was not timed.

## Test

`tests/cases`, case L12, `PacketEncoder.SendsNoPacketThatGivesNobodyAnything` and
`PacketEncoder.CountsNoLayerWhoseRowsAreDependent`.
