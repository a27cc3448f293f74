# N804: A capture of all interfaces reads as perfect if a wire has every packet and the radio under a tenth

Status: open, with no case
Found by: an independent tester, a model, at 2a1556ce. It showed three times of three, and its control was right.

A capture of link type 113 has 60,000 packets of a probe by wire, and 8% of them by radio too. `fit` gives a loss of 0, for 0.92.

`refuse_two_ways` allows a tenth of repeats, and the differing link addresses are not read. No fix was tried.
