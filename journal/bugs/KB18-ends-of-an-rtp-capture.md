# KB18: A capture of RTP hides an outage at its ends, and a sender's stall shortens a fade

Status: open
Found by: a model's reading of this journal.

- Shows: A capture that listens on for 10 s after the last packet is read as having no loss, with a note. A record leaves out the turns that its sender missed, also inside a fade.
- Cause: RTP does not say when its sender began or ended, and a probe does not say in which order a stall and a loss came. [The decision](../decisions/probe.md) weighs both.
- Fix: No attempt has been made. Counting the silent ends as lost would misread every capture that was started before its sender, so it needs a key that says which it was.
- Cost: A plan can come out too small.
- Test: Case KB18, which is expected to fail.
