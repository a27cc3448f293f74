"""Each figure and offer that `plan` and `ladder` print is that of a plan that can be made."""

import re

from cases.harness.case import conclude, need
from cases.harness.claims import layercast
from cases.harness.commands import call, new_directory, sets, simulate
from cases.harness.tables import ask, record, sum_up
from cases.marks import case
from cases.planning.scenarios import LTE, event, group, scenario

WIFI = {"standard": "wifi", "rates": [6, 12, 24, 54]}


def one_group(carrier, kbps, channel, **keys):
    return scenario(
        carrier=carrier, video={"layer_kbps": [kbps]}, group=[group("a", 3000, **channel)], **keys
    )


def steady(sinr_db):
    return {"sinr_db": sinr_db, "fading": False}


def lost_slots(run, phone, segment):
    told = ask("explain", run, f"--phone={phone}", f"--segment={segment}")
    return sum(end - begin for begin, end in told["lost_slots"]), len(told["block"]["offsets"])


@case("Q503")
def test_a_chains_headroom_counts_steps_of_one_slot():
    chain = {"gilbert_elliott": {"p": 0.002, "r": 0.05}}
    file = one_group(LTE | {"mhz": 5, "mcs": [4], "packet_slots": 4}, 150, chain)
    budget = f"budget={layercast('plan', file)['min_budget']}"
    room_ms = layercast("plan", file, budget)["groups"][0]["headroom"]["burst_ms"]
    fades = (f"group.a.loss={0.002 / 0.052}", f"group.a.burst_ms={room_ms}")
    truth = layercast("plan", file, budget, "--freeze", *fades)["with_bursts"]["groups"][0]
    share = truth["mean_success"]
    conclude(share >= 0.99, f"with fades of {room_ms:.0f} ms, {share:.2%} are on target")


@case("Q512")
def test_an_event_strikes_a_packet_in_any_of_its_slots():
    """The packets take 12 subframes of every 20 ms, of which the last begins after 15."""
    carrier = LTE | {"mhz": 3, "mcs": [4], "packet_slots": 12}
    for after_ms, is_struck in (0, True), (2, True), (14.5, True), (7, False), (16, False):
        events = [event((20 * turn + after_ms) / 1000, 0.002, "*", loss=1) for turn in range(50)]
        run = new_directory()
        file = one_group(carrier, 300, {"loss": 0}, segments=1, spread_ms=0, event=events)
        simulate(file, "--phones=1", out=run)
        lost, slots = lost_slots(run, 0, 0)
        record(f"after {after_ms} ms", lost == slots * is_struck, f"{lost} of {slots} are lost")
    sum_up()


@case("Q514")
def test_the_rate_on_the_wire_covers_the_segments_without_events():
    file = scenario(
        carrier=LTE | {"mcs": [4, 20]},
        segments=100,
        video={"layer_kbps": [300, 1000, 2000]},
        group=[group("far", 100, **steady(5)), group("near", 900, **steady(25))],
        event=[event(50, 5, "far", loss=0.4, planned=True)],
    )
    quote = layercast("plan", file)
    sent = layercast("plan", file, f"budget={quote['min_budget']}")["air_kbps"]
    conclude(
        quote["wire_kbps"] > quote["min_budget_kbps"] >= sent,
        f"{quote['min_budget_kbps']:.0f} kbit/s are quoted, and {sent:.0f} sent",
    )


@case("Q508")
def test_naming_a_profile_saves_no_more_than_was_said():
    carrier = LTE | {"mcs": [4], "packet_slots": 6}
    file = one_group(carrier, 300, {"sinr_db": 17, "fading": {"doppler_hz": 0.1}})
    rows = {(row["profile"], row["antennas"]): row for row in layercast("plan", file)["if_named"]}
    said = rows["tdl-c300", 2]["min_budget"]
    named = layercast("plan", file, "group.a.fading.profile=tdl-c300", "group.a.antennas=2")
    conclude(said >= named["min_budget"], f"{said} slots for {named['min_budget']}")


@case("Q903")
def test_more_slots_on_a_carrier_of_ones_own_take_more_mhz():
    file = one_group({"slots_per_s": 100, "mhz": 1}, 1000, {"loss": 0.1})
    offer = re.search(r"(?m)^  budget = .*", call("plan", file).stdout)[0]
    changes = [f"{key}={value}" for key, value in re.findall(r"([\w.]+) = ([\d.]+)", offer)]
    before, after = layercast("plan", file), layercast("plan", file, *changes)
    conclude(
        after["feasible"] and abs(after["mhz"] / before["mhz"] - 1) < 0.001,
        f"{before['mhz']} MHz, and {after['mhz']} with{offer}",
    )


@case("Q708")
def test_lte_is_offered_at_most_eight_subframes():
    for kbps, wanted in (4600, 8), (5700, None):
        file = one_group(LTE | {"mcs": [9]}, kbps, steady(40) | {"loss": 0.05})
        offered = layercast("plan", file)["would_fit"]["subframes"]
        record(f"{kbps} kbit/s", offered == wanted, f"{offered} subframes")
    sum_up()


@case("Q906")
def test_lte_with_a_share_is_offered_a_larger_share():
    file = one_group(LTE | {"mcs": [4, 9], "share": 0.1}, 1200, steady([9, 20]))
    share = layercast("plan", file)["would_fit"]["share"]
    fits = share and layercast("plan", file, f"carrier.share={share}")["feasible"]
    conclude(share == 0.2 and fits, f"the offer is {share}")


@case("Q911")
def test_a_ladder_fits_the_scenarios_own_packets():
    file = scenario(
        budget=200,
        video={"layer_kbps": [300]},
        coding={"packets": [70]},
        group=[group("a", 1000, loss=0.2, burst_ms=20)],
    )
    (kbps,) = ask("ladder", file)["layer_kbps"]
    fits, more_fits = (
        layercast("plan", file, f"video.layer_kbps=[{each}]")["feasible"]
        for each in (kbps, 1.03 * kbps)
    )
    conclude(fits and not more_fits, f"{kbps} kbit/s fit: {fits}, and 3% more: {more_fits}")


@case("Q502")
def test_a_strict_promise_gets_a_sturdier_rate_of_wifi():
    file = one_group(WIFI, 500, steady(17) | {"drift_db": 3}, plan_for=0.9999)
    need(layercast("plan", file, "coding.mode=12-mbps")["feasible"], "12 Mbit/s do not fit")
    plan = layercast("plan", file)
    conclude(plan["feasible"], f"{plan['layers'][0]['mode']} needs {plan['min_budget']} slots")


@case("Q510")
def test_a_larger_budget_on_wifi_is_enough_too():
    file = one_group(WIFI, 500, steady([5, 35]))
    for budget in 400, 900, 2000:
        plan = ask("plan", file, *sets(budget=budget))
        record(f"{budget} slots", plan["status"] == 0, f"min_budget is {plan.get('min_budget')}")
    sum_up()


@case("Q513")
def test_very_slow_fading_is_not_hopeless_for_a_seat_with_room_to_spare():
    for sinr_db in 27, 29:
        seat = {"sinr_db": sinr_db, "fading": {"doppler_hz": 0.003, "profile": "flat"}}
        plan = layercast("plan", one_group(LTE | {"mcs": [4]}, 300, seat))
        record(f"{sinr_db} dB", plan["feasible"], f"min_budget is {plan['min_budget']}")
    sum_up()


@case("KB4")
def test_modes_of_ones_own_hold_under_every_profile_if_they_have_code_rates():
    file = scenario(
        budget=200,
        segment_ms=200,
        deadline_ms=200,
        mode=[{"name": "only", "packet_bytes": 500, "sinr_db": 7.4, "code_rate": 0.78}],
        video={"layer_kbps": [300]},
        group=[group("a", 3000, sinr_db=12, fading={"doppler_hz": 100})],
    )
    unnamed, flat, notched = (
        layercast("plan", file, *named)["min_budget"]
        for named in ([], ["group.a.fading.profile=flat"], ["group.a.fading.profile=tdl-c300"])
    )
    need(notched > 1.1 * flat, "the notches cost nothing")
    conclude(unnamed >= notched - 1, f"{unnamed} slots, and {notched} under TDL-C300")


@case("Q505")
def test_one_more_mcs_never_raises_the_smallest_budget():
    file = one_group({"standard": "nr-mbs", "mhz": 5, "mcs": [14]}, 300, {"loss": 0.3})
    alone = layercast("plan", file)["min_budget"]
    both = layercast("plan", file, "carrier.mcs=[0, 14]")["min_budget"]
    conclude(both is not None and both <= 1.03 * alone, f"{alone} slots, and {both} with MCS 0")


@case("Q506")
def test_a_chain_with_no_memory_costs_what_independent_loss_does():
    carrier = LTE | {"mcs": [4], "packet_slots": 6}
    chain, plain = (
        layercast("plan", one_group(carrier, 300, channel))["min_budget"]
        for channel in ({"gilbert_elliott": {"p": 0.1, "r": 0.9, "loss_bad": 0.1}}, {"loss": 0.01})
    )
    conclude(chain <= plain, f"{chain} slots as a chain, and {plain} as independent loss")


@case("Q509")
def test_a_periodic_blanker_stays_periodic_under_a_span():
    chain = {"gilbert_elliott": {"p": 1, "r": 1, "step_ms": 250}}
    single, spanned = (
        layercast("plan", one_group(LTE | {"mcs": [4], "packet_slots": span}, 100, chain))
        for span in (1, 2)
    )
    needs = single["min_budget"], spanned["min_budget"]
    conclude(needs[1] is not None and needs[1] < 1.2 * needs[0], f"{needs} slots")


@case("Q511")
def test_unicast_on_wifi_has_each_phones_best_rate():
    file = scenario(
        carrier=WIFI | {"rates": [6, 54]},
        video={"layer_kbps": [500]},
        group=[group("far", 10, **steady(5)), group("near", 290, **steady(30))],
    )
    rows = layercast("plan", file, "--compare")["compare"]
    mhz = next(row["mhz"] for row in rows if row["name"] == "unicast")
    conclude(mhz < 150, f"{mhz:.0f} MHz, where each phone at its best rate takes 113")
