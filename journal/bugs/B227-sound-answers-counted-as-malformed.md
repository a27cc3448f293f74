# B227: Without the operator, towers count sound answers as malformed

Status: fixed
Found by: an independent tester of the verdict, who is a model.

## How it showed

The operator died, and a member paused for 2 s. Each tower counted 38 malformed messages, which failed random runs of the checker.

## Cause

A tower asked its peers with every bundle, 50 times a second, and a link remembers 64 questions.

## Fix

It asks once a beat. An answer to a question that the link has given up is dropped without being counted, since a longer pause would overflow any memory.

## Cost

Without the operator, a tower's reading is up to 0.1 s old.

## Test

`tests/cases`, case B227.
