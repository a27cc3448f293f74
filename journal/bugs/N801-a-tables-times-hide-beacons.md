# N801: A table's times of arrival do not show the delay of Wi-Fi's beacons

Status: open, with no case
Found by: an independent tester, a model, at 2a1556ce. It showed three times of three, and its control was right.

A table of `time_s,seq` has 60,000 packets, 5 ms apart, and none is lost. Each arrives just after the next multiple of 307.2 ms. The plan is certified at 100%, and 51 of 290 segments are in time. As a probe's record, all are.

By reading, `tables/clock.cpp` adds the usual pause to each threshold, and behind beacons that is their period. It is what Q705 left. No fix was tried.
