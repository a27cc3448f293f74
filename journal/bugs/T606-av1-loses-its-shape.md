# T606: AV1 loses its rotation, pixel shape and times

Status: fixed
Found by: an independent tester, a model.

## How it showed

An upright video was watched on its side, and uneven frames were up to 0.48 s off.

## Cause

All AV1 was stored as bare OBUs, which hold none of the three.

## Fix

A stream of one spatial layer that has any of them stays in a container. Several spatial layers stay bare OBUs, and `files/presentation.json` keeps the three for `watch`.

## Cost

Such a stream pays for its container, and `--dump` gives it as `layer1.bin` alone.

## Test

`tests/cli/test_import.py`, `test_av1_keeps_its_shape_and_pace` and `test_spatial_layers_keep_their_shape_and_pace`.
