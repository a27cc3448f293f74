# KA18: With UDP blocked and no BBR, a small loss starves the feed

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

With UDP blocked, 2% loss on a round trip of 20 ms [lost three quarters of the outcomes](../decisions/lead.md) of 24 hosts in the lab.

## Cause

That trial most likely lacked CPU. Twelve hosts on two cores starve there with no loss at all, while two hosts on four cores got every slot within 67 ms despite the loss.

But the feed does starve where the kernel refuses BBR to the nodes. With the towers' routes locked to Reno, one host lacks slots. By the formula of Mathis and others, Reno carries 0.6 MB/s on that path.

## Fix

A parent that is refused BBR, and whose datagrams do not get through, asks its child for 16 more connections. Bundles take turns on those.

A first version asked only once the link had lost a packet of the feed. The request then waited behind the run's first second of bundles, and 4 runs of 4 still lost outcomes.

## Cost

16 more connections for each such link, spare parents included. They lift the limit about sixteenfold, so a far faster feed or a far worse path still needs BBR or UDP.

## Test

Case KA18.
