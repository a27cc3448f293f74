# Y5: Packets that are seconds late count as received

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: The packets of each outage came 3 s late by the file's own times, and the replay had no outage.
- Cause: The clock passed over late packets, since they say nothing of when they were sent.
- Fix: A packet is lost if it came over half a second, and one tick, after two with higher numbers. So is one that a column of delays shows to be that much later than usual. A steady sender's flags that were held for as long are refused, since the logger may have stalled.
- Cost: The bound is not the scenario's deadline, which the reader does not know. Without times, a packet may still be 1,000 late.
- Test: `tests/cases`, case Y5. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
