# Q932: `receive --http` cut off downloads at 200 viewers

Status: fixed

Found by: an independent tester, a model.

**How it showed.** 8 to 10% of their requests failed.

**Cause.** The server of the metrics, which it shares, closed the oldest of 64 connections for each newcomer.

**Fix.** The player's site takes 512, which the manual states. A download that has moved within 20 s is never closed for a newcomer, or for its
length.

**Cost.** Each download holds a copy of its entry.

**Test.** `Pages.NoNewcomerCutsOffTheDownloadOfAnAudience`.
