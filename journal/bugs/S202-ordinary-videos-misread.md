# S202: Ordinary videos are refused or misread

Status: fixed
Found by: a model, in the first trials of real video, before any release.

## How it showed

- A variable frame rate was refused, though each second began with a key frame.
- The mending command failed on odd sides, was missing for AVI, and came for one rendition at a time.
- Half a download was imported as if whole, and an upright video came out on its side.
- `watch` failed on a name with `#` or `?`.

## Cause

The rules had been written for steady test clips, and never run.

## Fix

A cut may be off by the frame before it, and all renditions are judged together. The mend sets a steady rate and even sides.
The probe reads the rotation, and refuses a file that ends early. `watch` lists its pieces by their full names.

## Test

tests/cli/test_import.py and tests/video/key_frames_test.cpp.
