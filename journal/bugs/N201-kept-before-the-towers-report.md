# N201: A whole fetch said `kept` while the towers' reports were still on their disks

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

All collectors were down for the run, a host's start hung for 5.5 s, and the towers were ended before the collectors returned. Only the towers had witnessed the hang.
So `run` and a complete fetch both said `kept`, and a fetch after a tower's return said `broken`.

No rule asked for the towers' word. It is the cause of Q308, whose fix demands a tower's reports past any host's gap, and whose case withholds them in this way.
The tester's script now gives `incomplete`, and then `broken`.
