# N503: Another program's lock on `/dev/null` keeps receivers from playing

Status: open, with no case
Found by: an independent tester, a model, in trying to break 14e03db8.

Another process held a lock on all of `/dev/null`, as a daemon may whose log is set to that. After one busy burst, most dear phones were `missed` to the end of the run, on idle cores.
673c98f4 missed none.

## Cause

The [bookings of cores](Q604-retries-feed-the-overload.md) were locks on that file, and any lock in the way passed for a booking.
