# Y14: A run that is refused breaks the run on air

Status: fixed
Found by: a model's independent check of 491e7f72.

- Showed: ten hosts shared two cores, at 70% of the advised crowd. A second `run` asked for too many phones, and was refused. The first missed 8,000 to 15,000 outcomes, and was `broken` in three runs of three.
- Cause: each host started 16 trial receivers at once, and a starting receiver has the host's priority. Only the timing that follows took idle time. Towers planned and timed at their own priority too.
- Fix: all of a trial beside a run takes idle time, on hosts and towers, and so do the processes that it starts. Its receivers start one by one.
  An idle process still weighs 3 with the scheduler, and a receiver on air 15, so 80 of them on a core would outweigh the phones.
- Measured: the retry of stalled cohorts came first, and the script passed with that alone, in its one run, of 11,900 phones. With idle time it passed twice, and with the turns
  too twice more, with 21,000 to 22,400 phones. Nothing was missed during a trial. One of those runs missed 8,442 outcomes in segment 0, before any trial.
  Without the retry, this fix missed nothing in its one run, of 11,900 phones. Just before and after, 0.7.0 missed 16,337 and 5,103 outcomes, but was advised larger crowds: 16,099 and 22,400.
- Without `--replace`, a second run is now refused before any trial: see [Y16](Y16-a-second-run-ends-the-match.md).
- Cost: beside a run that leaves no idle time, a trial takes longer.
- What is left: the second operator's handshakes, two or three to a host, keep the node's priority. The sample of receivers that times a machine wakes all at once for its one segment.
- Test: `HostsTrial.StartsItsReceiversInIdleTime`.
