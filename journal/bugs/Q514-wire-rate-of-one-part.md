# Q514: With a planned event, wire_kbps is a third of the truth

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: `wire_kbps` was 781, and at the smallest budget the run sent 2,273 kbit/s.
- Cause: both rates came from the part of the run that needs most slots. It sends only the sturdy mode, and the other parts fill those slots with faster ones.
- Fix: each part is planned at the whole run's smallest budget, and the fullest gives the rates. A backhaul must carry that one, so a mean would not do.
- Cost: one more plan for each other part, where there are several modes.
- Test: case Q514.
