# N609: A listener is deaf once its interface has been made anew

Status: fixed

Found by: an independent tester, a model.

**How it showed.** The interface of a unicast `receive --interface` was deleted and made again, as a modem's or a tunnel's is. It never heard another packet.

**Cause.** Since 141496f7 the socket is bound to the interface's number, and the new one has another.

**Fix.** `receive`, `send --in` and `probe record` look every 50 ms whether their interface is gone, and then listen anew as soon as they can. That serves
groups too. Not binding a unicast socket would have brought Q702 back.

**Cost.** Twenty system calls a second. A sender's `--interface` is still looked up only once.

**Test.** The case in tests/cases/live/test_reception.py, for `receive`.
