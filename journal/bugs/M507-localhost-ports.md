# M507: `init` takes two spellings of an address for two machines

Status: fixed
Found by: an independent tester of release 0.5.0, who is a model.

## How it showed

Nodes at `localhost` and at `127.0.0.1` got the same ports.

## Cause

Addresses were compared as text.

## Fix

They are compared in one spelling, which also covers capitals, a final dot and the forms of IPv6. A node that listens on every
interface gets no port of one on loopback, since `init` cannot know that their machines differ.

## Cost

`init` looks up no name, so two names of one machine, or its name and its number, still pass for two. The second node then says that its port is taken.

## Test

`Placement.EverySpellingOfAnAddressIsOneMachine`, `Placement.ANodeThatListensEverywhereSharesNoPortWithOneOnLoopback`.
