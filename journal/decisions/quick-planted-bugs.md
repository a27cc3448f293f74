# A unit test for each planted bug

## The problem

A planted bug is a patch with no context, so it still applies after the product has made it harmless. Only a trial of half a minute on three cores
then fails, and it does not say whether the patch, the schedule or the judge is at fault. [M1](../bugs/M1-planted-claim-was-harmless.md) was such a case.

## The options

| Option | Verdict |
|---|---|
| Give the patches context | Not built. They would break at every edit nearby, and still apply when a change elsewhere disarms them. |
| Run all unit tests of the part, and accept any failure | Not built. It is slow, and a test that fails by chance would count as a catch. |
| **Name one test, which must pass without the patch and fail with it** | Chosen. A bug takes 3 to 21 s on a loaded core, most of it to compile the one file. |

Of the 24 bugs, 16 had such a test already. The others got seven new ones. Two of those eight were within reach of a test, by reading, but it would have
failed only by waiting out its 50 or 60 s. Six bugs need the store's three etcd processes. Their tests wait for events, and none rests on a race.

If the unit test still fails and the trial finds nothing, the schedule or the judge is at fault. That is how M1 would have shown: its patch did fail a unit test,
so this check would have narrowed it down, and not have found it.

## What went wrong

At first the test without the patch ran in the build directory, and the one with it in a scratch folder. All 24 passed, but one took 89 s. Its host
could not find the receiver's program there, so the patch had nothing to do with the failure. Both now run from one folder.
