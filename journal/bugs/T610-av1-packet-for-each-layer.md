# T610: AV1 with a packet for each layer plays as garble

Status: fixed
Found by: an independent tester, a model.

## How it showed

A phone watched 60 frames of 20, at the base layer's size.

## Cause

FFmpeg begins each packet with a temporal delimiter, so each layer became a frame.

## Fix

The check of pictures in [T601](T601-intra-refresh.md) refuses it.

## Cost

That of T601.

## Test

`tests/cli/test_import.py`, `test_av1_with_a_packet_for_each_layer_is_refused`.
