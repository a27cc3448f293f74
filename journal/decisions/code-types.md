# Each code is a type

## The problem

Eight fields of `LayerCode` stood for four codes, and six more in `RepairParameters` stood for their rows. Which code a layer had
followed from tests such as `weight > 0 && !shuffled`, in the encoder, the header, the decoder, the cost model, ten files of the planner
and the tally. Plans and headers each checked by hand for combinations that could not exist. Two of the four codes are only in stored
runs, yet their logic lay among that of today's. A lighter code and a shorter header are both due, and each would have added a branch to
all of those places.

## The choice

`LayerCode` is a variant of four codes, and `CodeRows` one of their rows. A code has two types because a phone may know less than a plan.
A header tells w but not P, N or the grade, and a density only as rounded. With one type, a phone would have held fields that it must
not read.

| Option | Why not |
|---|---|
| A base class with virtual functions | Allocations are values. The planner copies and compares them in its inner loops, and the compiler would not point at a missing case in the formats. |
| Templates over the code, through the phone | The solvers are already shared, and a call for each layer costs nothing that we can measure. |
| Keep the fields, and add a tag | The impossible combinations stay. |

- **The law.** The planner has two ways to get odds: by counting the packets heard, or by the rank of random rows. It asks a layer which
  applies, and no longer whether it is shuffled or sturdy. So a code with another counting law needs nothing new there. The rank's
  odds moved from the planner to the random code.
- **The formats.** The flat numbers live on in `CodeRecord`, for stored plans and JSON, whose three copies became one. A reader builds the
  code that the numbers name, writes it back, and refuses any difference. That replaced the lists of forbidden combinations.
- **XOR rows are drawn for a list of numbers,** and not one at a time. Rows that are dealt from a deck will need that, as rounds did.
- **A packet's role lost its group.** A local row's index is its number on air, and only the grouped code takes it apart.
- **Version 5 refuses the retired codes,** in plans and headers. The library refuses earlier headers, since nobody stores datagrams. So a
  signed packet from outside can no longer reach the code in `stored/`.

## What is left

`SegmentIndex` names the retired codes twice: for local rows that are copies, and for the order of rounds.

We had expected the source to shrink by 170 lines. It grew by about 470, since each type declares the same few functions and has a
header of its own.

## Checks

Before and after, `plan --json` had the same values and `simulate` the same 10,000 outcomes, in nine scenarios and budgets. Three of those
were near the smallest budget. The stored runs of every release replay as they did, and the pinned bytes of versions 1 to 4 are unchanged.

Side by side, a Kestrel phone took 18.6 to 19.0 µs before and 18.8 to 19.1 after, in three runs. An earlier pair, one after the other on a busy
machine, gave 18.8 and 23.2, with no difference in two other scenarios. Planning took the same time.
