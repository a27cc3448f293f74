"""Mean loss and worst seats must allow for mode_loss."""

from bugs.harness.case import DATA, finish
from bugs.harness.commands import as_json, new_directory, simulate

run = new_directory()
group = simulate(DATA / "link-budget.toml", out=run)["groups"][0]
replay = as_json("explain", run, "--phone", 5, "--segment", 3)
lost = sum(end - begin for begin, end in replay["lost_slots"]) / len(replay["block"]["offsets"])
said, seats = replay["mean_loss"], (group["worst_seats"] or {}).get("phones", 0)
wrong = (isinstance(said, (int, float)) and said < lost / 4) or seats > group["phones"] / 5
finish(
    int(wrong),
    (
        f"mean loss {said} for a phone that lost {lost:.0%}; "
        f"the worst tenth has {seats} of {group['phones']} phones"
    ),
)
