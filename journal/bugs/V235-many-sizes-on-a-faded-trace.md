# V235: Many sizes on a trace under shared fades need too many slots

Status: open
Found by: a model's reading. It is left over from [B71](B71-faded-sample-of-many-sizes.md).

- Shows: 133 slots, where a run of nothing but its peak needs 118. The plan holds.
- Cause: a sample for every size is too dear, so the loose proof decides.
- Tried: [a patch](../patches/faded-sample-of-some-sizes.patch) samples only the sizes to which the proof gives most failures. The case then needs 118 slots,
  and 4.9 s of CPU time for 3.6 s. But one `Audit/SlowMotley` had not ended after 230 s on a busy machine, where it had taken 139 s, and two others spent most
  of their time in that sample. So it was withdrawn.
- Test: case V235.
