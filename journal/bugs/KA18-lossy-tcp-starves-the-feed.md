# KA18: With UDP blocked and no BBR, a small loss starves the feed

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

With UDP blocked, 2% loss on a round trip of 20 ms [lost three quarters of the outcomes](../lead.md) of 24 hosts in the lab.

## Cause

That trial most likely lacked CPU. Twelve hosts on two cores starve there with no loss at all, while two hosts on four cores got every slot within 67 ms despite the loss.

But the feed does starve where the kernel refuses BBR to the nodes. With the towers' routes locked to Reno, one host lacks slots. By the formula of Mathis and others, Reno carries 0.6 MB/s on that path.

## Fix

None yet. Several connections for each link were not tried.

## Cost

None.

## Test

Case KA18, which is expected to fail. Its control has BBR, and passes.
