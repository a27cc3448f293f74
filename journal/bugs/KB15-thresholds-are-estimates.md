# KB15: The MCS thresholds and EESM's beta are estimates, and can make a plan too small

Status: open, with no case
Found by: a model's reading of the journal, the manual and the code at e09af1e2. It has not been reproduced since.

Thresholds may be up to 2 dB too low, and beta's range moves one failure rate from 1% to 88%. Control channels are not counted, and Wi-Fi's waiting times are from memory.
Nothing has been measured on a phone. A safe default for `margin_db` is the fix left to try.
