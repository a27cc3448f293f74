# N608: A picture whose last datagram is lost goes on air as whole

Status: open, with no case

Found by: an independent tester, a model.

**How it showed.** The last seven packets of a key frame were lost. It was signed and played, and nothing was counted.

**Cause.** A hole just before the start of a unit was taken for a join of two streams.

**Fix.** None has passed its tests yet.
