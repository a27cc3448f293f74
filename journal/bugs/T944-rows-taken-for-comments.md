# T944: Rows that begin with a mark vanish

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

Seats named `#20` were dropped: 17 slots for 310.

## Cause

Every such line was a comment.

## Fix

Below the headings, a comment that has a row's shape or reorders the headings is refused. The cost: a row that was commented out must be removed.

## Test

`tests/core/scenario/tables/shape_test.cpp`, `NoRowPassesForAComment`.
