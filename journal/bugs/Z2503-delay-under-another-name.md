# Z2503: A delay of seconds is passed over under another heading

Status: fixed
Found by: [a model's test](../checks/files-plans-and-outputs.md) of 4a7bba9e.

- Showed: Replies of 3 s counted as received under `time`, which is ping's own word, and under `ms`, `ResponseTime` or `Laufzeit (ms)`. The trace lost 567 packets for 1,548.
- Cause: The fix of [Y5](Y5-seconds-late.md) knew five words for a delay.
- Fix: Any other time that goes up and down is refused where it is over half a second above its median, and twenty times that. Under a delay's own name and unit, such packets are lost as before.
- Wrong guesses: Without "up and down", clocks that cross midnight were refused. And packets that the clock had already shown to be late got 52 of 1,525 sound files refused, until they were left out.
- Cost: A harmless time with such peaks needs `"!none"`. A heading with neither a unit of time nor a known word is still not read, with a note.
- Test: Case Z2503.
