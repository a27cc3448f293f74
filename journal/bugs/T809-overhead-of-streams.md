# T809: Block FEC's overhead is wrong with several streams

Status: fixed
Found by: an independent tester, who is a model.

- Showed: 207 slots for 78 source packets were called 696%.
- Cause: All streams' slots were divided by the first one's packets.
- Fix: All promised streams count, each in its mode, in the segment with the largest sum.
- Test: case T809.
- Cost: None.
