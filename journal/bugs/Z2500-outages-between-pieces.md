# Z2500: Outages between the pieces of a capture vanish

Status: fixed
Found by: [a model's test](../checks/files-plans-and-outputs.md) of 4a7bba9e.

- Showed: Six files of tcpdump's ring lost 2,469 of 14,801 packets. They were taken for six spots, and with `joined` they lost 1,471 of 13,803: the five outages of 4 s were gone.
  Tables that ran on passed for spots too, if their names were not in the order of the walk.
- Cause: The fix of [Y7](Y7-pieces-as-spots.md) knew only tables, and only neighbours in the list. A capture begins and ends with a packet, so no piece holds an outage at its edge.
- Fix: Joined captures are read as one capture. Unless `joined` is given, captures are held against Y7's rule by their times, and all files also in the order of their times or numbers.
- Not chosen: Adding the time between two pieces as lost packets. Jitter would invent a loss at some joins, and the numbers are exact.
- Cost: A pause between two joined captures is an outage, as it is between tables. A probe's record says when it listened, and is joined as before.
- Test: Case Z2500.
