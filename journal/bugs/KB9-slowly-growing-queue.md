# KB9: A queue that grows slowly counts as received in a table with one clock

Status: open
Found by: a model's reading of this journal.

- Shows: Packets that waited for up to 3 s all count as heard, if the wait came and went slowly.
- Cause: A sender that slows and then hurries leaves the same bytes, and video is sent like that: see [Z502](Z502-late-packets-still-count.md).
- Fix: [Q705](Q705-held-packets-count-as-heard.md) keeps the delays that a record, a second clock or a column shows. For one clock, no attempt has been made since Z502.
- Cost: A plan can come out too small.
- Test: Case KB9, which is expected to fail.
