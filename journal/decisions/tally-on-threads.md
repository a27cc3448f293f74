# The verdict of a large crowd

## The problem

A study estimated 13 to 36 CPU minutes for the verdict of a whole match of 10 million phones, which is 54,000 million outcomes.
Four threads unpacked the reports, and one then walked every outcome four times: for the counts, the phones' histories, the faults' costs and the replays.
That one thread set the wait.

## What was changed

| Change | Its part of the profile |
|---|---|
| The counts and the histories are shared out among threads, by runs of seats | They were nearly all that the one thread did |
| The readers say which hosts are wholly unharmed, and the costs and replays pass over those | 4.7% on the one thread became 1.7% on the readers |
| A stored byte is looked up, where it was divided | Unpacking fell from 8.5% to 2.9% |
| A large crowd gets up to 12 readers | Not timed by itself |

Those shares are of 5 million made-up phones, of which a fifth were below the top layer. We first took that run for typical, and it is not:
its misses made the histories over a third of all, where a real crowd misses under 1%.

With 0.4% below the top layer, `report` took these times for 5,000,000 phones and 200 segments. Each is one run on 18 busy cores, and the JSON was the same.

| Program | Wall, s | CPU, s |
|---|---|---|
| e09af1e2 | 9.0 | 14.2 |
| With all four | 3.7 | 10.6 |

So an outcome costs about 10 ns of CPU time, and the match above would take 9 CPU minutes. A crowd below about 150,000 is still counted on one thread,
where 40,000 phones and 5,400 segments take 4 s. The live page uses one thread too, since the run needs the cores.

## What is left

Reading an outcome's byte and touching its phone's five would take about 1 ns. An `Outcome` has three bytes, so none of the five loops over them is vectorised.
Keeping the stored byte throughout would change every rule of absence, for a wait that is now about 1% of its match.
