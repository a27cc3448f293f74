# B72: The search for headings reads past the end of its separators

Status: fixed
Found by: the fuzzer of sizes tables.

## How it showed

With Clang and AddressSanitizer, a comment as the heading of a single column overran the literal of `kSeparators`.

## Cause

The loop is right. We infer that its two ends came from different copies of the literal, since the view was an inline variable in a header.
Without the sanitizer the linker merges those copies.

## Fix

Each file has its own view.

## Cost

None. Other inline views in headers were not looked at.

## Test

The fuzzer's seed `sizes/comment-over-one-column`.
