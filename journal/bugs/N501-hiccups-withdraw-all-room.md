# N501: After a few hiccups, idle hosts refuse a slow host's phones for up to 48 s

Status: open, with no case
Found by: an independent tester, a model, in trying to break 14e03db8.

Three nearly empty hosts all stood still for 150 ms, five times in 23 s. Then one kept stopping briefly. Its phones were out for 10 or 11 segments in a row, while the other two idled.
Without the hiccups they were out for one.

## Cause

Any failed turn took a host's room away for a wait, even if it had no guests. That wait doubles up to 48 s, and only as long a calm resets it.
