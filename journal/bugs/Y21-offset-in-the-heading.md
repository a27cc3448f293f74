# Y21: An offset in a heading is read as dB

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: `SNR index (dB + 24)` was read as 24 dB too good.
- Cause: The letters dB excused any heading but one with a factor.
- Fix: In a bracket with dB, no number may stand but one with a unit of its own. An operator and a number after the name or the unit are refused too, and so is a remark that gives the SINR an offset.
- Cost: `SINR (dB, antenna 1)` must be renamed.
- Test: `tests/cases`, case Y21. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
