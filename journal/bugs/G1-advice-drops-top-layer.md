# G1: The advice switches off the top layer, and does not say so

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

For `measured-venue` with an event it advised `coding.packets=[487,1013,0]`. The mean fell from 2,648 to 1,145 kbit/s.

## Cause

The packets are those of a plan that just holds through the events, and that has nothing left for a layer that nobody is promised.

## Fix

Each layer above every target gets the packets that the run's own budget gives it without events, and the budget grows by them. The same
venue now keeps its top layer.

Other ways to lose video remain right answers: a budget that is raised to the smallest for the true channels has room for no extra layer, and a layer
that one group is promised may be a bonus to another. Never lowering any layer's packets was rejected, since it would raise the budget of every run
with slots to spare. So the advice also carries its mean bitrate and the layers that it sends, and the page says what they take from this run.

Proofs on traces had made this venue's search take over 370 s of CPU. Most went into figures that the advice never read, such as the budget with no
margin, and into finding the smallest budget a second time. It now asks only for what it uses, and takes 20 s.
That is about the bound of a page's search, so this advice may take `layercast advise`.

## Cost

The advised budget is larger by the upper layers' packets: about 3,500 slots for that venue, whose own is 1,500.

## Test

`test_it_keeps_a_layer_that_nobody_is_promised` and `test_it_says_what_video_it_gives_up` in `tests/cli/test_advice_page.py`.
