# N315: If over half of a table's packets are late by its column of delays, none counts as lost

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

- Showed: 60% of the packets had a `delay_ms` of 2,020, and 1% counted as lost. With 40% late, the table was read rightly.
- Cause: Each delay was measured from the median.
- Fix: It is measured from the least, since 62d5c37a. That still cancels the offset between two clocks.
- Cost: None.
- Test: Case N315.
