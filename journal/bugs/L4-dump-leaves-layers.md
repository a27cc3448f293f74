# L4: `explain --dump` leaves another run's layers among this phone's

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

A dump of two layers, into a folder that had four, left `layer3.bin` and `layer4.bin` of the other video.

## Cause

Only the layers of this run's plan were removed.

## Fix

It removes up to the most layers that any run may have.

## Cost

None.

## Test

`tests/cases`, case L4.
