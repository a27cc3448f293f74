# N401: A tower that was down in a host's time away counts as its witness

Status: open, with no case
Found by: an independent tester, a model, who tried to break the fix of [Q308](Q308-short-fetch-is-kept.md).

## How it showed

One tower was cut off from the collectors. The other was down while a host's start hung, and then came back. `run` said `kept`, and the first tower's reports later made it `broken`.

## Cause

The rule took one number from both towers: how far any of their reports reached. So a hole before that counted as witnessed.
