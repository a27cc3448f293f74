# N803: An RTP sender's pauses were cut out of its fades

Status: fixed
Found by: an independent tester, a model, at 2a1556ce. The fix of Q713, in 62d5c37a, caused it.

A sender was silent for half of every 800 ms, and fades took 900 ms. The plan had 138 slots for a certified 99.7%, and 242 of 290 segments played.

Every pause was cut out of the trace, also one in the midst of a fade. Now a pause counts as lost if two packets or more are lost around it, since the fade may have lasted all through it.
Counting it from one lost packet on would make a tenth of all pauses outages at 5% of independent loss.

It costs slots where a long pause happens to lie beside a short fade. `ATrueChannel` now demands those turns as lost. The same cut for a probe's sender is KB18.
