# V41: `fit --joined` takes ten or more pieces of flags in the shell's order, which can halve an outage

Status: open
Found by: an independent tester, who is a model. No fix has been tried. Its test is case V41 of `tests/cases`.

- Harm: wrong answer, on the unsafe side, in plain use. Promises: traces.md ("in the order of their numbers"), D118, D74.
- Steps: flags in walk1.txt to walk12.txt, with an outage across 9 and 10. Let the shell expand the glob (1, 10, 11, 12, 2, ...). Plan with `replay_line`.
- Figures: the outage is 500 ms for 1,000, and `min_budget` is 68 for 95. The quoted glob is right. Sequence numbers in that order are refused.
- Cause: scenario/file/trace_spots.cpp sorts only within `expand`, so a list of files keeps its given order. `replay_line` writes that list out.
- Fix: with `joined`, sort all paths by `strverscmp`, or refuse a list that is out of order. A repeated or missing piece also passes with no note.
