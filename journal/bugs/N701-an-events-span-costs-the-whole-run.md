# N701: A planned event's short packets cost bitrate all through the run

Status: open
Found by: case T810, which failed after 2ae7f6d5. A model that [checked the changed tests](../checks/loosened-tests.md) objected to easing it.

A run has one span for its packets. An event that needs packets of one slot makes every other segment pay their headers: 1,924 kbit/s, against 1,992 with no event.

The cost is older than 2ae7f6d5, which only found the calm run a better bearer. At 673c98f4 it was 1,929 against 1,956, within the case's 3%.

A span for each part of the run would mend it, but the span sets the timeline, which every node derives once. That was not tried.

Case N701 is T810 as it was. T810 now gives both runs one span, and so still guards [its own fix](T810-brief-event-costs-bitrate.md).
