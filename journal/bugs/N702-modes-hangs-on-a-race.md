# N702: The schedule `modes` failed whenever the rival tower won most commits

Status: fixed
Found by: the whole CI, at a700866e.

The run was `broken`, with `far` at 97.64%, and no rule was violated. The rival's plans had won all eight segments, and every outcome equalled their simulation. So the product was right, and the test was wrong.

673c98f4 had given `far` bursts of 60 ms, so that the rival, which ignores bursts, would propose other plans. Those plans then broke the promise, and the schedule still demanded `kept`.

The bursts now last 25 ms. The proposals still differ, which the schedule demands. The two towers' plans miss 1 and 3 of 1,920 outcomes, so any mix of them keeps the promise.
The faults, the seed and every demand are the same. A model that checked this agreed that the old test was wrong, and objected that nothing tried the long bursts any more.
So `modes_with_long_bursts` keeps them, under every rule of the judge but with no fixed verdict.

Other schedules with a rival were not checked for the same race.
