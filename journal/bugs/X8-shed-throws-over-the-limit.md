# X8: `Oversize::kShed` throws for a very large layer

Status: fixed
Found by: an independent tester of misuse and odd input, who is a model.

## How it showed

With `kShed`, a top layer of 10,001 packets threw, where one of 10,000 was shed.

## Cause

The limit on a layer was checked before the choice to shed.

## Fix

With `kShed`, such a layer is planned as one at the limit, and neither it nor any above it gets a packet.
Planning it as empty would be simpler, but headers say which layers are empty, so receivers would be handed an
empty layer that the sender never encoded. The default still throws, and the manual now says so.

## Cost

In a budget of over 10,000 slots, those that the plan gave to such a layer stay idle.

## Test

`tests/cases`, case X8, and `PacketEncoder.ShedsALayerThatIsOverTheLimitEvenWhereItsSlotsAreThere`.
