# Q401: `send` silently left whole seconds out of a lean file

Status: fixed

Found by: an independent tester, a model.

**How it showed.** A file of 30 s and 95 kB gave 120 of 150 pictures, with `skipped: 0`.

**Cause.** One read held over 20 s of video, and the gatherer kept only the last 14.

**Fix.** A file is never trimmed. A live GOP is dropped by how long it has lain, and not by how much came after it. Each complaint now counts the
pictures and sound that it cost, and `send` prints the sums by cause as it ends.

**Cost.** None that was measured.

**Test.** `GatheringFromAFile.KeepsAllThatOneReadGives`. The account is held by `GatheringThroughOutages` and
`OtherMuxer.LosesAndLeapsAtRandomAndTheAccountBalances` in tests/live/send/other_muxers_test.cpp.
