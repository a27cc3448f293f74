# N318: An input whose datagrams come twice gives no true picture

Status: open

Found by: an independent tester, a model.

**How it showed.** Each datagram of `--in` came twice. None of 200 pictures came out true, and the warning said that packets were missing.

**Cause.** The demuxer allows one packet to be repeated. It takes a counter that steps back by seven for a hole.

**A fix to try.** Drop a datagram that equals a recent one. It was not tried.

**Test.** The case in tests/cases/live/test_inputs.py.
