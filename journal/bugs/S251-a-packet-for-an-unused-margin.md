# S251: A packet goes to a margin that the certificate does not need

Status: fixed
Found by: comparing plans with those of 5ec6ec6.

## How it showed

tight-cell with `spread_ms = 0` in 760 slots carried 3,305 kbit/s, where 5ec6ec6 carried 3,317.

## Cause

The tables are corrected to 1% above the certificate's estimate, since its bound usually lies that far up. With 190 packets in layer 3, one group fails at 0.992 of what it is
allowed, and the bound is 0.994. The tables made that 1.001, so the layer got 191. That packet is worth 0.4% of the bitrate in layer 4.

## Fix

After a single plan has passed, the tables are asked again with 1.5% less caution. If that promises 0.1% more bitrate, its plan gets one certificate. The case now carries 3,318 kbit/s.

## Cost

One more search for prices, and now and then a certificate.

## Test

`test_no_packet_goes_to_a_margin_that_the_certificate_does_not_need` in `tests/cli/test_plan_claims.py`.
