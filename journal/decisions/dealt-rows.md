# XOR rows dealt from decks

This is the shuffled code of coding version 5. [Version 4's](shuffled-code.md) drew each row by itself. [A page of its own](grades.md) has how the planner chooses the rows' weight, and what phones gained.

## The problem

A phone adds w packets for each one that it lost, and that was about a third of its time. Two things keep w up. With p = 1 - K / N, a phone that only just decodes has about K p XOR rows.

| Fault | How many | What it costs |
|---|---|---|
| A row with no lost source in it | K p (1 - p)^w | A packet more must be heard. Any code with rows of w pays this. |
| A lost source that is in no row heard | K p e^(-d (1 - p)), if a source is in d rows on average | A dense row: K multiplied terms |

Dealing removes most of the second. Each source is then in d rows exactly, and all of those are lost with a chance of p^d. At K = 250, N = 329 and w = 18, that is 0.1 sources and no longer 1.4.
The first fault cannot be removed, so it is bought: the law gets a scale, the *waste*, and the planner spends on it what a plan has left over.

## The code

A layer has K sources, P dense rows, uniform over GF(256), and X = N - K - P XOR rows. A *deck* is a uniformly random order of the sources. It gives r = max(1, floor((K - ceil(w / 2)) / w)) rows of w
sources that follow each other, and the rest is left. Decks are independent, and the last one may give fewer rows. All N packets go on air in a uniformly random order.

With x = heard - K and y = min(x, 64), a phone fails with a chance of at most

    256^-y / 255 + waste * s(y) + (tail - waste) * s(max(y, 11))
    s(y) = 0.75^y / (y + 1),   tail = max(waste, min(12 * waste, 0.04))

The last term is 0 from a waste of 0.04 on. [It lets heavy rows have fewer dense ones](grades.md#mending-the-tight-cell).

## The proof

It bounds the failure for any K, N, w and P, and `tests/core/coding/shuffled_bound.cpp` evaluates it. It takes the random streams as random, the losses as independent of them, and a decoder that succeeds whenever the rank is full.

**1. What is heard.** Fix the slots that a phone hears, K + x of N. They hold a uniformly random set of the packets. It lost e sources and heard h dense rows with chance

    Pr(e, h) = C(K, e) C(P, h) C(X, m) / C(N, K + x),   m = e + x - h

Given e and h, the m XOR rows heard are a uniformly random set of the X, whatever is in them.

**2. Dense rows.** Let n be the nullity of those m rows on the e unknowns. It is the same over GF(2) and GF(256), and lies between n0 = max(0, h - x) and e. The phone fails if a null vector is also one of the dense rows.
There are (256^n - 1) / 255 up to a factor, and each is with a chance of 256^-h. So it fails with at most

    phi(n) = 0 if n = 0;   256^(n - h) / 255 if n <= h;   else 1

**3. Null vectors.** A set of a lost sources is a null vector if each row heard has an even number of them. For i given rows of one deck, that has the chance

    f(a, i) = [y^a] E(y)^i (1 + y)^(K - i w) / C(K, a),   E(y) = the sum of C(w, j) y^j over even j

since the set lies on a uniformly random set of the deck's places. Decks are independent. So for m rows of decks with r_1, r_2, ... rows,

    G(a, m) = [z^m] (the product over the decks j of the sum over i of C(r_j, i) f(a, i) z^i) / C(X, m)

The mean number of null vectors of weight t and more is Z_t = the sum over a >= t of C(e, a) G(a, m), and E[2^n] = 1 + Z_1. So far all is exact.

**4. Near the threshold.** For n > n0, phi(n) <= (2^n - 2^n0) / (2^(h + 1) - 2^n0). That is plain for n > h. For n <= h the right side is at least 2^(n - h - 2), which is above 256^(n - h) / 255. So

    A = phi(n0) + (1 + Z_1 - 2^n0) / (2^(h + 1) - 2^n0)

**5. Far from it.** A lets one light null vector count as 2^-h of a failure, and so has a floor. But a null space of dimension n has n coordinates on which it takes every value. So it holds at least
B(n, t) = the sum over j >= t of C(n, j) vectors of weight t and more. For any t <= h + 1, and n1 = max(t, h - 5),

    B_t = phi(n1 - 1) + Z_t * the largest phi(n) / B(n, t) for n1 <= n <= h + 1

**6. Together.** The failure is at most the sum over e > 0 and h of Pr(e, h) min(phi(e), A, B_t for twelve values of t). Another packet cannot lower the rank, so the bound at any x holds beyond it.

### What the evaluator leaves out

| It leaves out | Why the bound stands |
|---|---|
| Values of e and h, and numbers of rows heard in a deck or a run of decks, whose chance is below 1e-21 of the likeliest | None of those events depends on the null vector. So steps 4 and 5 hold within the rest, and the bound adds 2e-14 for at most 400,000 of them. |
| Weights a whose term is surely below 1e-21 of 2^(e - m) | It adds that much for each a. |
| Rounding and underflow | Every sum is of positive terms, but for the one difference in A. It adds 1e-8 to each side of that. |

## The rule

`shuffled_rule.cpp` gives P and the waste for each K, N and w, from estimates of the two faults. Its constants were tuned by hand against the bound. So the rule is a proposal, and is only as good as the check that the bound lies below its law.
**The bound is proved for every layer. That the law lies above it is only sampled**, as it was in version 4.

| Check | Layers | Most of the law that the bound reached |
|---|---|---|
| `rule_survey --from 40 --to 90 --step 0.07`, where the rule is tightest | 5,026 | 0.894, at 73 in 281 with w = 4 |
| `rule_survey --from 10000 --step 1`, the largest layers | 136 | 0.996, at 10,000 in 10,214 with w = 745 |
| Hill climbing by a second model, which had not written the code | 12,000 | 0.913 of the waste's term, at 76 in 261 with w = 4 |
| The same at high rates, on the rule as we first had it | 80,000 | **1.224**, at 9,826 in 9,876 with w = 2,217 |
| The same, with one dense row more where 8 (N - K) < K | 252,000 | 0.919, at 208 in 234 with w = 40 |
| The same, with the law's tail, for a waste below 0.06 | 102,000 | 0.879, at 149 in 174 with w = 34 |
| The same, for the law's far end | | 0.934, at 1,061 in 1,211 with w = 32 and 64 packets to spare |

The first three rows are from before that change, which only adds a row. **Our own grid had missed the fourth.** Heavy rows in few repair packets lay between its lines. A test now holds those layers, and a change to the rule
needs a search and not only a grid. The searches were thinnest where K is over 1,500 and N over 2 K.

That model also read the six steps and the evaluator, and found no fault in them. Its own elimination stayed at or below the bound in 8 layers, with 200,000 draws each. It noted that the decoder tries at most 64 dense rows more than
it lacks, which adds 256^-64. The tests hold the real decoder against the bound itself, from K = 20 to 10,000, under four patterns of loss and with no packet to spare. They also hold G against the rows that go on air.

A stored plan names w and P, and is valid only if the rule gives that P. So no other code can reach the air.

## What failed, and wrong guesses

| Guess | What is true |
|---|---|
| The old proof carries over | It added spare rows one at a time, and needed each to be independent of the others. Rows of one deck are not. |
| The mean of 2^n is enough | Alone it has a floor: a few bare sources count as 2^-h of a failure, which by our estimate is 1e-5 to 1e-7 in a top layer. A run's risk sums that over its segments. Step 5 takes it to 1e-13. |
| Deal every card | Two whole decks then have the same sum. With a quarter of a row left over, the bound for 175 in 214 was still 3.6 times a law that ignored this. Half a row stays now, and the rule counts the rest. |
| Any w will do at a low rate | With even rows, all ones is a null vector once every source is lost. The bound was 1,600 times the law for 49 in 169,505. Rows are odd where N is over 16 K. |
| Two terms a row, or copies, where slots abound | 250 in 2,000 with w = 2 and P = 300 has a bound of 0.09 with 64 packets to spare. The law ends there, so w is at least 3. |
| Lighter is always faster | A bare source costs K products. With each source in 4, 5 and 6 rows a football phone took 11.3, 11.1 and 11.0 µs with GFNI, and 17.7, 17.3 and 17.1 with AVX2. A capped ladder's was best at 4 or 5. The rule asks X (w - 1) >= 4 K. |
| A light deck first, and heavy rows behind it | Not built. Waste grows exponentially as w falls, so by our count one deck of 8 in 125 wastes as much as all rows at 11, and saves a mean phone 18 terms. |
| Sums that rows share, as in accumulate codes | Not built. They cost at least 2 K terms at any loss, and light rows cost a phone at 15% loss 2.4 K. |

The bound is a first moment. It halves with each spare packet, where the number of wasted rows has a Poisson tail. So the planner pays for roughly twice the waste that phones meet. Counting the rows with no lost source apart would
mend that, and allow about two terms fewer in a tight top layer.
