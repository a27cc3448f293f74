# V118: For the smallest layers, `fit`'s model can ask for less than the replay

Status: fixed
Found by: a model's reading of the planner.

## How it showed

For one packet at a loss of 13%, the model asked for 3 slots and the replay for 4. The worst phone got 98.8%. It was left over from [L75](L75-fit-below-the-replay.md).

## Cause

The worst offset was sought only for 6 to 48 packets, at a few spacings. Other slots have another worst offset.

## Fix

Windows of 2 to 5 packets count too. That alone mended the case, but of 40 random traces 4 still asked for less, and one phone got 98.8%.

So the worst offset is also taken to be as unlucky as one in a thousand, by Poisson's law from the mean over offsets, which hardly depends on the slots.
A rise of 0.1 was then too little for 3 of the 40, and they lost all of it. Now `loss` rises by up to 0.2, with a warning beyond 0.1.

Of those 3 and 40 new traces, with layers of 1 to 5 packets, one model asked for a slot less than the replay, where 7 had. No worst phone fell below 99.3%.
A model cannot be proved for a plan that `fit` never sees. The replay is the proof.

## Cost

The example walk's `loss` goes from 0.0991 to 0.145, and its venue from 299 slots to 336. A longer trace pays less.

## Test

Cases V118, V199 and L75.
