# Q403: `receive` reported decodes that were seconds late as on time (also KC7)

Status: fixed

Found by: an independent tester, a model.

**How it showed.** `receive` was stopped for 8 s while packets came. A segment with a true delay of 8,034 ms had `delay_ms: 1631`.

**Cause.** A datagram was dated when it was read, and the start of its segment followed from that. Time in the socket so moved the deadline.

**Fix.** The start comes from the kernel's time of arrival, and the clock is read after the layer is decoded. A segment closes only once all that came
before its deadline has been read, so its `loss` stays true. The kernel stamps by the wall clock, so a stamp is held between the last time that the
socket was empty and now.

**Cost.** Such segments are now missed, and were played late before.

**Test.** `Playing.WhatWasDecodedAfterItsDeadlineIsMissedThoughItsPacketsCameInTime`, and `BytePorts.DateADatagramByItsArrival`.
