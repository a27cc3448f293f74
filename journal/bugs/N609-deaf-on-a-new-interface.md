# N609: A listener is deaf once its interface has been made anew

Status: open

Found by: an independent tester, a model.

**How it showed.** The interface of a unicast `receive --interface` was deleted and made again, as a modem's or a tunnel's is. It never heard another packet.

**Cause.** Since 141496f7 the socket is bound to the interface's number, and the new one has another.

**Fix.** None has passed its tests yet.

**Test.** The case in tests/cases/live/test_reception.py.
