# J31: Hosts hang up on live spares while the towers are away

Status: fixed
Found by: a fixer, who is a model, in work that was never released.

## How it showed

Twelve hosts took up to 1.4 cores in bursts, and called themselves starved.

## Cause

A spare relay got 1 s to be of use, although any other would be just as lost.

## Fix

One that answers stays for 5 s, and says when it has a way. Silent ones are changed as soon as before.

## Cost

None seen in the lab or the tree's model.

## Test

`tests/cases`, case H11, shows its harm.
