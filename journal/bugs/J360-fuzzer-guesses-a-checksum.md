# J360: The fuzzer of reports fails once it guesses a checksum

Status: fixed
Found by: CI, which refused bcdc1d6 for it and for [J102](J102-trickling-feed.md).

## How it showed

The fuzzing stage failed, and CI kept none of its output. In 75 s of all 16 fuzzers, only that of reports failed, after 1.2 million inputs. So we take it for the one that CI met.

## Cause

The test was wrong. It demands that whatever can be read is the same after it is written and read again. From a comparison the fuzzer learnt the checksum of a
report in format 1. Such a batch has evidence that no later format holds. The product only reads those, and copies reports as bytes.

The fuzzers also drew a new seed each time, so every run of CI was another experiment.

## Fix

The fuzzer compares all but that evidence, for format 1 alone, and has the input as a seed. CI's fuzzers have a fixed seed. `.ci/fuzz SECONDS 0` explores.

## Cost

CI tries fewer new inputs.

## Test

`tests/fuzz/seeds/report/format-1`, on which the old fuzzer stops at once.
