# Z1601: The doubt of a host that vanishes is charged to no fault

Status: fixed
Found by: a model's [pilot on rented machines](../measurements/trials-0.8.md#pilots), at e09af1e2.

A machine was destroyed just after a deadline, and took that segment's report with it. The verdict said that the loss cost "nothing", and listed its misses under "No known fault".

Doubt was charged like lateness, for which a fault must come before the deadline. Without stand-ins the next segments were in doubt too, which hid most of this.
It is now a kind of harm of its own, which a fault can also explain while the report is on its way. Runs of earlier releases keep their costs.

`FaultCostsTest.AHostThatVanishesJustAfterADeadlineIsChargedWithThatSegmentsDoubt` tests it.
