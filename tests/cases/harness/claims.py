"""What `plan` claims, against what phones then get. A check returns (is_wrong, text)."""

import json
import math
from concurrent.futures import ThreadPoolExecutor

from cases.harness.case import conclude, need, write
from cases.harness.commands import as_json, call, new_directory, sets, simulate


def write_trace(name, lost):
    write(name, "".join("1" if each else "0" for each in lost) + "\n")


def layercast(command, scenario, *changes):
    """A change is an option, or a KEY=VALUE to set."""
    words = [each if each[0] == "-" else f"--set={each}" for each in changes]
    out = [] if command == "plan" else ["--out", new_directory()]
    done = call(command, scenario, "--json", *words, *out)
    need(done.returncode in (0, 1, 3), f"{command} ended with {done.returncode}: {done.stderr}")
    return json.loads(done.stdout)


def judge(*checks):
    results = [check() for check in checks]
    conclude(not any(wrong for wrong, _ in results), "; ".join(text for _, text in results))


def at_least(count, tries, chance):
    """The binomial tail."""
    if count <= 0 or chance >= 1:
        return 1
    chance = max(chance, 1e-15)
    return sum(
        math.exp(
            math.lgamma(tries + 1)
            - math.lgamma(k + 1)
            - math.lgamma(tries - k + 1)
            + k * math.log(chance)
            + (tries - k) * math.log1p(-chance)
        )
        for k in range(count, min(tries, count + 2000) + 1)
    )


def share_is_kept(scenario, slack):
    """At the smallest budget, each group's share is the promise, less `slack` for chance."""
    budget = layercast("plan", scenario)["min_budget"]
    if budget is None:
        return False, "no budget is offered"
    verdict = layercast("simulate", scenario, f"budget={budget}")
    share = min(group["share"] for group in verdict["groups"])
    return (
        share < verdict["promise"] - slack,
        f"min_budget {budget}: {share:.2%} for a promise of {verdict['promise']:.0%}",
    )


def worst_phone_keeps_bound(scenario, *changes):
    budget = layercast("plan", scenario, *changes)["min_budget"]
    if budget is None:
        return False, "no budget is offered"
    claim = layercast("plan", scenario, f"budget={budget}", *changes)["groups"][0]
    group = layercast("simulate", scenario, f"budget={budget}", *changes)["groups"][0]
    worst = group["worst_phone"] or {"present": 1, "reached": 1}
    chance = group["phones"] * at_least(
        worst["present"] - worst["reached"], worst["present"], 1 - claim["worst_success"]
    )
    return (
        chance < 1e-6,
        f"budget {budget}: worst phone {claim['worst_success']:.2%} "
        f"{claim['worst_success_is']}, and one gets {worst['reached']} of {worst['present']}",
    )


def risk_is_honest(scenario, runs):
    plan = layercast("plan", scenario)
    if not plan["feasible"]:
        return False, "refused"
    with ThreadPoolExecutor(4) as pool:
        verdicts = list(
            pool.map(
                lambda seed: layercast("simulate", scenario, f"seed={seed}", "--threads=1")[
                    "verdict"
                ],
                range(101, 101 + runs),
            )
        )
    broken = verdicts.count("broken")
    return (
        at_least(broken, runs, 2 * plan["risk"]) < 1e-3,
        f"risk {plan['risk']:.2g}, and {broken} of {runs} runs break",
    )


def best_effort_keeps_what_fits(scenario):
    budget = layercast("plan", scenario)["min_budget_at_promise"]
    if not layercast("plan", scenario, f"budget={budget}", "plan_for=0.99")["feasible"]:
        return True, f"min_budget_at_promise {budget} is refused with plan_for = 0.99"
    verdict = layercast("simulate", scenario, f"budget={budget}", "--best-effort")
    share = min(group["share"] for group in verdict["groups"])
    return share < 0.988, f"{budget} slots fit 99%, and best effort gives {share:.2%}"


def video_headroom_holds(scenario):
    """For one layer, which gets all the slots at any size."""
    plan = layercast("plan", scenario)
    if plan["video_headroom"] is None:
        return False, "no headroom is given"
    layer = plan["layers"][0]
    larger = int(0.97 * plan["video_headroom"] * layer["source_packets"])
    share = layercast(
        "simulate",
        scenario,
        f"video.layer_packets=[{larger}]",
        f"coding.packets=[{layer['packets']}]",
        f"spread_ms={plan['spread_ms']}",
    )["groups"][0]["share"]
    return (
        share < 0.987,
        f"video_headroom {plan['video_headroom']:.2f}, and at 97% of that the share is {share:.2%}",
    )


def share_at_headroom(*words):
    """The lowest upper end of any group's interval, with each group at its headroom of loss."""
    limits = {
        group["name"]: group["headroom"]["loss"] for group in as_json("plan", *words)["groups"]
    }
    changes = sets(*(f"group.{name}.loss={loss}" for name, loss in limits.items() if loss))
    groups = simulate(*words, "--freeze", *changes)["groups"]
    for group in groups:
        print(f"  {group['name']}: headroom {limits[group['name']]}, measured {group['share']:.2%}")
    return min(group["confidence_interval"][1] for group in groups)


def understatement(*words):
    """How many times the predicted misses a group had at least, by its interval."""
    worst = 0
    for group in simulate(*words)["groups"]:
        if group["predicted"] is None or group["present"] - group["reached"] < 200:
            continue
        print(
            f"  {group['name']}: predicted {group['predicted']:.3%}, measured {group['share']:.3%}"
        )
        worst = max(
            worst, (1 - group["confidence_interval"][1]) / max(1 - group["predicted"], 1e-9)
        )
    return worst


def simulcast_can(scenario, streams, spread_ms):
    """The mean kbit/s of the first stream alone, once each stream has kept its group's promise."""
    rates = []
    for name, kbps, packets in streams:
        plan = as_json(
            "plan",
            scenario,
            *sets(
                f"video.layer_kbps=[{kbps}]",
                "group.*.target_layer=0",
                f"group.{name}.target_layer=1",
                f"coding.packets={packets}",
                "coding.scheme=systematic",
                f"spread_ms={spread_ms}",
            ),
        )
        assert plan["feasible"] and plan["budget"] >= sum(stream[2] for stream in streams)
        rates.append(plan["mean_kbps"])
    return rates[0]


def rival(plan, name):
    return next(row for row in plan["compare"] if row["name"] == name)


def shed_segments(scenario, budgets, *words):
    return [
        max(
            group["shed"]["segments"]
            for group in as_json("plan", scenario, *words, *sets(f"budget={budget}"))["groups"]
        )
        for budget in budgets
    ]


def false_bounds(cases):
    """The plans whose group, of phones that are all alike, is measured below its `bound`."""
    found = []
    for words in cases:
        said = as_json("plan", *words)["groups"][0]["worst_success"]
        group = simulate(*words)["groups"][0]
        print(f"  {words[-1]}: bound {said:.3%}, measured {group['share']:.3%}")
        if group["confidence_interval"][1] < said - 0.0001:
            found.append(words)
    return found
