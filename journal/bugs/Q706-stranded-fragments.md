# Q706: stranded IP fragments make the receiver deaf for 20 s

Status: open

Found by: an independent tester, a model.

**How it showed.** With `packet_slots = 4` and 10% of the frames lost, 10 segments played and then 23 were missed, of a planned 99.58%.

**Cause.** Linux keeps each datagram that lacks a fragment for 30 s, and drops all new fragments above 4 MB.

**A fix to try.** `send` should cut a packet into datagrams itself, and `PacketDecoder` join them. Each piece then needs 8 bytes of UDP and a header
of ours, so `payload_of_blocks` and all plans with such packets change. It was thought through, and not built.

**Test.** The case in tests/cases/live/test_send.py.
