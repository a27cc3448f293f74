# KA9: In a whole match, hosts that nothing struck missed outcomes

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: The whole match failed isolation: 18,756 outcomes were missed, and 382 batches of unstruck hosts differed.
- Sources: journal/measurements/trials-0.6.md.
- Tried: S480 is the likely cause. A copy of 140 segments, with more slots on a quieter machine, missed none.
- [Repeated](../checks/release-0.7.md#a-whole-match) at 1033be44, it missed 46,628 outcomes at a snapshot of the virtual machine, and 91 that were not traced.
- Cause, by reading: cores that were taken for a margin, or for more than the crowd's slack.
- Fix: [The retry and the extra head start](../decisions/stalled-cores.md).
- Case KA9 shows that cause and its cure, with other processes that take every core for 0.4 s. It is not the match.
- [Run again](../measurements/whole-match-0.8.md) at e09af1e2, on a busy machine, the whole match missed nothing. A snapshot that stops the machine for seconds still costs outcomes, as any pause does.
