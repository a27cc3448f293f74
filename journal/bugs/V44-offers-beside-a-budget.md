# V44: Beside a `budget`, the JSON's offers of `subframes` and `mhz` are refused when applied

Status: fixed
Found by: an independent tester, who is a model. Its test is case V44 of `tests/cases`.

- Harm: lesser. Promises: D45, D93, json.md ("any one is enough"). It was a lead in radio.md.
- Steps: an LTE carrier with `budget = 60` is refused. Apply `would_fit.subframes` (2) or `would_fit.mhz` (15).
- Figures: both give status 3 again. Control, with no `budget`: both fit.
- Cause: cli/larger_carrier.cpp tries them with the whole carrier and sets `has_budget`, which cli/plan_json.cpp never prints.
- Fix: Beside a `budget` those offers are null, and stand in `would_fit.without_budget`.
