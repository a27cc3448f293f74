# Q512: An event that misses a packet's first slot does not touch it

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: outages of 8 ms in the middle of every packet of 12 subframes lost nothing.
- Cause: an event struck the packets that began during it.
- Fix: it also strikes those with a later subframe in it. Settings without `slot_by_slot` replay as they did.
- Cost: none. A packet that an event touches meets its losses in all its subframes, which is cautious for at most two packets of an event.
- Test: case Q512.
