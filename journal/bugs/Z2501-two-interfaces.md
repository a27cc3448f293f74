# Z2501: A second interface makes up for the radio's losses

Status: fixed
Found by: [a model's test](../checks/files-plans-and-outputs.md) of 4a7bba9e.

- Showed: A capture of all interfaces saw each packet leave, and nine tenths of them arrive. It read `loss = 0`. A laptop with a wire and Wi-Fi gives the same file.
- Cause: A packet counted as heard by its first copy. Tables had a rule against numbers that come twice, and captures had none.
- Fix: A capture is refused if its repeats pass a tenth of its packets, unless they are a whole multiple of them, as from a bridge and its port.
- Not chosen: Leaving out the frames that Linux marks as outgoing. That knows one link type, and not the wire beside the radio.
- Cost: A radio that lost over nine tenths beside a sound wire still reads as the wire.
- Test: Case Z2501.
