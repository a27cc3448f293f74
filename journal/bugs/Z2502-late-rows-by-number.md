# Z2502: Late packets count as received in rows that are listed by number

Status: fixed
Found by: [a model's test](../checks/files-plans-and-outputs.md) of 4a7bba9e.

- Showed: A tenth of the packets came 3 s late. Listed by their times they were lost, and listed by their numbers they arrived.
  If those times crossed midnight under a date such as `24.10.2026`, the walk lasted a day longer.
- Cause: Three rules took the rows' order for that of their times.
  - The clock's usual pause was the gap in which most time passed. That was the leap to a late packet, so 3 s passed for a pause.
  - A clock of whole seconds fell nearly as often as it rose, and was not taken for a clock.
  - Each step forwards over midnight added a day, and no step back took it away.
- Fix: The pause is that of the rows in the order of their times. A time that rises over an eighth of the file is a clock. A turn can be crossed both ways.
- Figures: Of 879 generated logs with times, 4a7bba9e misread 70 and the fix none. The first rule and midnight left 8 of 1,525 wrong, the second rule and counters' turns 1 of 839, and sorting a coarse clock's ticks the last.
- Cost: 3 of the 879 were read before and are now refused, with their key. 38 went the other way.
- Test: Case Z2502.
