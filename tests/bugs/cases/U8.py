"""An event's cost and strength must allow for all of a channel's keys."""

from bugs.harness.case import EXAMPLES, finish
from bugs.harness.commands import call, new_directory, page_data, sets

run = new_directory()
events = (
    'event=[{at_s=5,for_s=10,group="upper-tier",mode_loss={16qam=0.5}},'
    '{at_s=20,for_s=5,group="concourse",corrupt=0.01}]'
)
text = call(
    "simulate", EXAMPLES / "lte-modes.toml", "--phones", 600, *sets(events), "--out", run
).stdout
fading, corrupting = page_data(run)["channel_events"]
during = corrupting["groups"][2]
misses = during["present"] - during["reached"]
assert misses > 50
denied = "no phone missed its target" in text or corrupting["missed"] < misses / 2
finish(
    int(denied or fading.get("worst_loss") == 0),
    (
        f"corrupting event: {corrupting['missed']} misses said, {misses} happened; "
        f"50% mode_loss is called {fading.get('worst_loss')} more loss"
    ),
)
