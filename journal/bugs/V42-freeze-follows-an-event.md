# V42: `--freeze` lets the plan follow a planned event's changed time

Status: fixed
Found by: an independent tester, who is a model. Its test is case V42 of `tests/cases`.

- Harm: wrong answer: "what if half-time comes late, or lasts longer?" is planned anew, and is `kept`. Promise: D72, and commands.md ("losses that it did not expect").
  The manual says "channels", so it could be read as leaving an event's times out; nothing tells the user so.
- Steps: a planned event from 5 to 10 s. `--freeze --set event.1.at_s=15`, or `for_s=15`.
- Figures: segment 17 gets [100, 0] packets, where the file's plan has [30, 70]: 30 for 20 sources, under 50% more loss. Control: a changed `loss` keeps [30, 70].
- Cause: `assume_channels_of` in scenario/schema/groups.cpp freezes only the event's losses, and not `at_s`, `for_s` or `group`.
- Fix: A planned event whose times or groups were changed becomes two. The planner gets the file's, which loses nothing, and the phones get the
  changed one, unplanned. So no format changes, but the run lists one more event.
