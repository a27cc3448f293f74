# V87: With a plain code, the library sends nothing for an empty promised layer

Status: fixed
Found by: an independent tester, a model.

## How it showed

For layers of 0 and 7,000 bytes with target 1, `encode_segment` gave no packets, and threw nothing.

## Cause

The encoder decodes a plain code to learn which layers it sends. The assembler needed no packet of an empty layer, so it never gave that layer.
A receiver adds its first packet unasked.

## Fix

The assembler needs any packet until it has given an empty base.

## Cost

None.

## Test

`PacketDecoder.GetsAnEmptyBaseOfAPlainCodeUnderLayersThatAreShed`, and case V87.
