# T802: A comment is taken for the headings

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

`# SINR in dB` under `Block Row SINR` made the blocks' numbers the SINR.

## Cause

The last line with the name won.

## Fix

Two lines that put the name in different columns are refused, unless the upper is a comment and the lower is none. The column's number settles it. Always preferring the line that is no comment was rejected: it misreads a title above commented headings.

## Test

`tests/core/scenario/tables/shape_test.cpp`, `ACommentDoesNotOverruleTheHeadings`.
