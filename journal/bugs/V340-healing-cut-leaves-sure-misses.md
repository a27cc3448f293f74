# V340: A cut that heals link by link can still leave sure misses

Status: open, with no case
Found by: a model's [trial of 144 hosts](../many-hosts-0.7.md), at dee2ac8b. It is left over from [KA8](KA8-cut-heals-link-by-link.md).

- Shows: seven hosts went from `cut_off` to `feed` for two segments, where they should be `in_doubt`. That cost 702 outcomes, and could make a short run needlessly `broken`.
- Cause, by reading: the zone's collector rejoins first. Its hosts then hear a collector on the towers' side, and their own silence has not yet ended.
- It was seen once. No fix was tried.
