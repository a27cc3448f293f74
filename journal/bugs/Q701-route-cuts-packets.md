# Q701: over IPv6 or a smaller MTU, packets were cut in two, and most segments were missed

Status: fixed

Found by: an independent tester, a model.

**How it showed.** A plan for Wi-Fi played 1 to 3 of 20 segments over IPv6, and all over IPv4.

**Cause.** The MTU was not checked for a standard carrier, whose plan counts the fragments of IPv4 at 1,500 bytes.

**Fix.** `send` refuses a route that makes more fragments than the plan pays for.

**Cost.** The planner cannot yet size a standard carrier's packets for such a route. The 20 more bytes of an IPv6 header are still in no plan.

**Test.** `test_a_small_mtu_and_no_multicast_get_their_cures_and_a_carrier_may_fragment` in tests/cli/test_live.py.
