# KB14: Two freezes within 50 ms make a reading look young

Status: open, with no case
Found by: a model's reading of e09af1e2.

A relay and then its child must stand still with their clocks, while one answer about the time is on its way. A late decode can then count as on time.
A round trip to a tower would close that, at the price of a link from every host. It was not tried. See [confirmed deadlines](../decisions/confirmed-deadlines.md).
