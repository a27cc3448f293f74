# Q509: Under a span, a periodic blanker becomes a coin

Status: open
Found by: an independent tester, a model, at e09af1e2.

- Shows: `gilbert_elliott = { p = 1, r = 1, step_ms = 250 }` needs several times the slots in packets of 2. The plan holds, but a carrier that fits can be refused.
- Cause: the chain of packets forgets that it alternates. That suits a chain that steps with each slot, but not one whose steps outlast a packet.
- Fix (not built): as for [Q506](Q506-chain-with-partial-loss-under-a-span.md).
- Test: case Q509.
