# T703: With varying sizes and a strict promise, `risk` is far too low

Status: fixed
Found by: an independent tester, who is a model.

- Showed: With sizes one byte apart and a promise of 0.999999, `risk` was 4e-7 where arithmetic gives 0.14.
- Cause: The mean came from plain paths, which meet no failure that rare.
- Fix: Shares over varying sizes come from [one evaluator](../decisions/one-share.md), which uses the recursion or leaning paths.
- Test: case T703.
- Cost: Planning time, as that page records.
