# S142: Packets in step with the Doppler period fail oftener than planned

Status: fixed
Found by: a reviewer of the SINR channel, who is a model, against true fading.

## How it showed

A layer of 9 source packets had 20 even packets in 2 s, at 10 Hz with k = 4. The plan said that 0.04% of blocks fail, and under true Rice fading 1.1% did.
Elsewhere up to 6.2% failed where 0.5% was planned. Simulated phones meet the chain, so a rehearsal does not show it.

## Cause

With a line of sight the power follows the scattered field, whose correlation J0 peaks again at each Doppler period and dies away only as a square root. Packets a whole number of periods apart meet every peak.
A chain has forgotten by then. Without a line of sight the correlation is squared, and at most 0.67% failed.

## Fix

The planner slows each layer's chain until it matches the true correlation at that layer's packets, and adds what it then fails oftener. Phones keep their chain.
[doppler-echoes.md](../decisions/doppler-echoes.md) has the measurements, and the designs that lost.

## Cost

Sparse layers under a line of sight get more packets, also where they are out of step. Other plans are as they were.

## Test

`tests/cases`, case S142, and the unit tests `DopplerEcho` and `EchoExcess`.

The risk is [V110](V110-risk-without-echoes.md), and the means are [V111](V111-means-without-echoes.md).
