# L14: `files` whose last segments lack the base give a shorter run, with no word

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

Ten segments, of which the last four had no layer 1, were `kept` as a run of six.

## Cause

A segment counted only if it had layer 0 or 1.

## Fix

It counts if it has any layer. The missing file is then named, with the `segments` that would end the run before it.

## Cost

Some thousand more looks at the file system.

## Test

`tests/cases`, case L14.
