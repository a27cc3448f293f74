# V235: Many sizes on a trace under shared fades need too many slots

Status: fixed
Found by: a model's reading. It is left over from [B71](B71-faded-sample-of-many-sizes.md).

- Shows: 133 slots, where a run of nothing but its peak needs 118. The plan holds.
- Cause: a sample for every size is too dear, so the loose proof decides.
- Tried: [a patch](../patches/faded-sample-of-some-sizes.patch) samples only the sizes to which the proof gives most failures. The case then needs 118 slots,
  and 4.9 s of CPU time for 3.6 s. But one `Audit/SlowMotley` had not ended after 230 s on a busy machine, where it had taken 139 s, and two others spent most
  of their time in that sample. So it was withdrawn.
- Fix: the search for the smallest budget may sample a cover as if the run had only 16 sizes, since only the neediest covers come near their
  limits there. The whole run, and plans for the bitrate, still go by all sizes. The case needs 118 slots.
- Test: case V235.
