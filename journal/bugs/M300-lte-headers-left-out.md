# M300: The LTE example does not fit its own subframes

Status: fixed
Found by: an independent tester of a radio engineer's inputs, who is a model.

## How it showed

`plan examples/lte-modes.toml` called its budget enough, and sent 9,302 kbit/s in subframes that hold 8,995.

## Cause

Each mode's `packet_bytes` was the whole transport block. The manual took off only "the layers below", and so forgot our own
header and the library's signature.

## Fix

docs/scenario.md lists every header: 64 + 64 + 28 + 4 = 160 bytes. The last 4 are an allowance for RLC and MAC, and come from no
standard's text. The example's payloads are 839, 1,460 and 2,321 bytes.

## Cost

The example carries 4,750 kbit/s for 5,200, in about as many packets.

## Test

`test_each_lte_datagram_fits_its_transport_block` in `tests/cli/test_examples.py`.
