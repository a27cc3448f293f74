# Y15: A flipped bit that decoding has copied can pass the checksum

Status: fixed
Found by: a model's study of hashing speed, at 491e7f72.

- Showed: XXH3-128 misses the same flip in two packets of one block of 16 with a chance near 2^-34, where its width suggests 2^-128. Decoding makes just such pairs. With 32 bits of the source forced, phones reported false layers.
- Cause: XXH3's products take 32 bits by 32, and it has no bound.
- Fix: coding version 5 has [a keyed hash with a proved bound](../decisions/checksum.md), 2^-64 + 2^-117 for any difference.
- Stored runs keep XXH3, so that they replay as they ran.
- Test: `Phone.CatchesAFlipThatDecodingCopiedWhichXxh3Missed`.
