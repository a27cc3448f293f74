# T606: AV1 loses its rotation, pixel shape and times

Status: fixed
Found by: an independent tester, a model.

## How it showed

An upright video was watched on its side, and uneven frames were up to 0.48 s off.

## Cause

All AV1 was stored as bare OBUs, which hold none of the three.

## Fix

A stream of one spatial layer that has any of them stays in a container. Several spatial layers are still bare OBUs, and still lose all three in `watch`. That needs them stored beside the layers, which was not tried.

## Cost

Such a stream pays for its container, and `--dump` gives it as `layer1.bin` alone.

## Test

`tests/cli/test_import.py`, `test_av1_keeps_its_shape_and_pace`.

## Still open, with no case

AV1 of several spatial layers still loses its rotation, its pixels' shape and uneven times in `watch`. Store the three beside the layers. This was not
reproduced.
