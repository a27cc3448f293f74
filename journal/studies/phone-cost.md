# Can a phone cost half?

This study of 491e7f72 set the goal that [a phone's cycles](../decisions/phone-cycles.md) then missed. The figures are CPU microseconds for one more phone and segment,
over three runs on a busy machine. Each step includes those above it.

| Step | Kestrel Arena, GFNI | AVX2 | The tight cell, GFNI | What became of it |
|---|---|---|---|---|
| 491e7f72 | 27.0 to 28.6 | 37.1 to 40.3 | 30.0 to 30.5 | |
| [A checksum of AES rounds](../patches/study-aes-checksum.patch) | 23.3 to 24.4 | 31.3 to 33.4 | 26.7 to 27.0 | Dropped, since [it has no proof](../decisions/checksum.md) |
| Small systems solved in registers | 21.2 to 22.2 | 30.1 to 31.4 | 23.8 to 24.4 | Taken |
| Every layer in the usual grade | 19.1 to 19.3 | 23.7 to 25.3 | 21.6 to 22.3 | The planner [chooses a grade](../decisions/grades.md) |
| Lighter rows, dealt from decks | 16.0 to 16.2 | 19.2 to 20.4 | 18.0 to 18.6 | Taken, [with a proof](../decisions/dealt-rows.md) |

The last step raised the smallest budgets from 965 and 716 to 966 and 718, and cost 0.44% and 1.13% of the bitrate. Its law was only fitted to trials.
Even with a hash that loads alone bound, the old code would have needed about 9.3 µs, so only fewer terms could reach 8.
The search for a faster hash also found that XXH3 [misses a copied flip](../bugs/Y15-copied-flip-passes-xxh3.md) far too often.

| Also tried, once each | Result |
|---|---|
| Light rows in every layer | 6% faster, but 968 and 720 slots |
| Fetching strips or programs ahead, huge pages, a tighter writer of programs | Nothing |
| Other widths of strips | At most 3% faster. One line, which fits the first cache, was 5 to 29% slower. |
| Batches of 128 and 256 | 3 to 16% slower |

| Not built | Why |
|---|---|
| Programs as straight code | Two lines would take 2.26 cycles for 2.40. |
| Hashing within the XOR pass | The hash would have to take lines in any order, at an estimated four cycles each. |
| A faster channel | It takes only 0.4 to 1.2 µs. |

SIMD across phones was not tried.
