# N503: Another program's lock on `/dev/null` keeps receivers from playing

Status: fixed
Found by: an independent tester, a model, in trying to break 14e03db8.

Another process held a lock on all of `/dev/null`, as a daemon may whose log is set to that. After one busy burst, most dear phones were `missed` to the end of the run, on idle cores.
673c98f4 missed none.

## Cause

The [bookings of cores](Q604-retries-feed-the-overload.md) were locks on that file, and any lock in the way passed for a booking.

## Fix

Bookings lie in the receiver's own program file, far past its end. A receiver takes a shared lock there, and gives it up if the kernel then shows another's.
A lock that begins before the core's track, as one on the whole file does, is no booking. It can hide bookings while it lasts, but stops nobody.

That costs one more system call for each booking. Hosts that run different copies of the program, as in containers, do not see each other's.

## Test

`CoreBookings.TakeNoLockOnTheWholeFileForABooking`.
