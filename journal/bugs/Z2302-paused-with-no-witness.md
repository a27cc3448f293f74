# Z2302: On 1,000 machines, 121 outcomes were `paused` with no witness

Status: open, with no case
Found by: a model's [trial on 1,000 machines](../measurements/trials-0.8.md).

Three hosts were `paused` for a segment each. Their logs tell of stalls of 0.08 to 0.10 s, and the checker's witnesses on those machines of none.
A witness logs only gaps of over 85 ms, so it may have missed them. Or the host's process alone was starved, which is overload and must not be an absence.

The run did not need those excuses. The next such trial should log every gap of the witness, and each host's time in the run queue.
