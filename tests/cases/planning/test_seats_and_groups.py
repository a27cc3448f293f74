"""Figures allow for every seat, group, stream and mode."""

import csv
import math
from statistics import fmean

from cases.harness.case import TMP, conclude, write
from cases.harness.claims import layercast, rival
from cases.harness.commands import as_json, call, new_directory, page_data, sets, simulate
from cases.harness.tables import record, sum_up
from cases.marks import case
from cases.planning.scenarios import LTE, at_min_budget, group, scenario


@case("T708")
def test_spare_slots_lower_the_risk_of_a_small_group_among_many():
    stands = [group(f"s{n}", 400, loss=0.3 - 0.01 * n, burst_ms=40) for n in range(16)]
    file = scenario(
        budget=300,
        packet_bytes=100,
        video={"layer_kbps": [30, 100, 200, 400]},
        group=[*stands, group("box", 3, loss=0.295, burst_ms=40)],
    )
    risk = layercast("plan", file)["risk"]
    conclude(risk < 1e-3, f"the risk is {risk:.2g} in four times the smallest budget")


@case("T808")
def test_a_seat_has_its_own_place_in_a_range_of_losses():
    """At the smallest budget, the covered seats keep the target and the worst do not."""
    file = scenario(
        carrier=LTE,
        video={"layer_kbps": [2000]},
        group=[group("a", 500, sinr_db=[20, 28], fading=False, loss=[0, 0.4], coverage=0.5)],
    )
    budget = at_min_budget(file)
    layercast("plan", file, budget, f"--seats={TMP / 'seats.csv'}")
    seats = list(csv.DictReader((TMP / "seats.csv").read_text().splitlines()))
    judged = [(float(seat["sinr_db"]), seat["layer"]) for seat in seats]
    wrong = sum(sinr > 24 if layer == "0" else sinr < 23 for sinr, layer in judged)
    record("seats", wrong == 0, f"{wrong} of {len(seats)} are far off")

    run = new_directory()
    simulate(file, "--segments=2", *sets(budget), out=run)
    for point in page_data(run)["groups"][0]["curve"]:
        if not 22 < point["sinr_db"] < 24:
            record("curve", (point["mean_kbps"] > 1000) == (point["sinr_db"] > 23), point)
    sum_up()


@case("T809")
def test_block_fecs_overhead_counts_every_stream():
    file = scenario(
        budget=200,
        stream=[{"name": name, "layer_packets": [30]} for name in "xy"],
        group=[group("a", 3000, loss=0.1, watches={"x": 0.5, "y": 0.5})],
    )
    row = rival(layercast("plan", file, "--compare"), "block-fec")
    conclude(math.isclose(row["overhead"], row["min_budget"] / 60 - 1, abs_tol=1e-3), str(row))


@case("T814")
def test_unicast_pays_for_a_rare_bad_seat():
    seats = 999 * [20] + [-8]
    write("walk.csv", seats)
    file = scenario(
        budget=200,
        protect="group",
        mode=[{"name": "only", "packet_bytes": 500, "sinr_db": 2.5}],
        video={"layer_packets": [40]},
        group=[group("a", 40000, sinr_db={"file": "walk.csv"}, fading={"doppler_hz": 5})],
    )
    slots = rival(layercast("plan", file, "--compare"), "unicast")["slots_per_phone"]
    # Even quantiles of the BLER curve, which is a half at 2.24 dB.
    needs_db = [2.24 + 0.26 * math.log(at / (1000 - at), 9) for at in range(1, 1000)]
    heard = {at: fmean(math.exp(-(10 ** ((db - at) / 10))) for db in needs_db) for at in set(seats)}
    true = fmean(40 / heard[sinr] for sinr in seats)
    conclude(abs(slots / true - 1) < 0.1, f"{slots:.1f} slots for each phone, for {true:.1f}")


def wide_cell(mcs, kbps=500, **keys):
    return scenario(
        segment_ms=2000,
        carrier=LTE | {"mhz": 5, "mcs": mcs, "packet_slots": 1},
        video={"layer_kbps": [kbps]},
        group=[group("a", 100, sinr_db=30, fading=False)],
        **keys,
    )


@case("T921")
def test_ladder_does_not_take_the_limit_on_packets_for_the_budget():
    alone, both = (as_json("ladder", wide_cell(mcs))["layer_kbps"][0] for mcs in ([20], [4, 20]))
    record("beside a slow mode", both > 0.99 * alone, (alone, both))
    file = scenario(
        budget=20_000,
        mode=[{"name": "slow", "packet_bytes": 10}, {"name": "fast", "packet_bytes": 20}],
        video={"layer_kbps": [100]},
        group=[group("a", 100, loss=0, mode_loss={"fast": 1})],
    )
    done = call("ladder", file)
    record("only the slow mode is heard", done.returncode == 2 and "slow" in done.stderr, done)
    sum_up()


@case("V115")
def test_a_mode_that_no_layer_needs_does_not_limit_the_video():
    for coding, right in ({}, 0), ({"bearers": "fixed"}, 0), ({"mode": "mcs-4"}, 2):
        status = call("plan", wide_cell([4, 20], 4000, coding=coding)).returncode
        record(str(coding), status == right, f"status {status}")
    sum_up()


@case("T714")
def test_a_mean_that_is_interpolated_is_not_marked_exact():
    def mark(loss):
        file = scenario(
            budget=42,
            video={"layer_packets": [38]},
            coding={"scheme": "systematic", "packets": 42},
            group=[group("a", 3000, loss=loss)],
        )
        return layercast("plan", file)["groups"][0]["mean_success_is"]

    marks = mark(0.15), mark([0, 0.4])
    conclude(marks == ("exact", "sampled"), f"one loss and a range are marked {marks}")


@case("V113")
def test_a_mean_over_a_range_of_losses_is_close_to_the_integral():
    for sources, packets, most in (38, 42, 0.4), (10, 14, 0.9), (100, 130, 0.6), (20, 30, 0.5):
        file = scenario(
            budget=packets,
            video={"layer_packets": [sources]},
            coding={"scheme": "systematic", "packets": packets},
            group=[group("a", 3000, loss=[0, most])],
        )
        mean = layercast("plan", file)["groups"][0]["mean_success"]
        true = sum(
            math.comb(packets, lost) * loss**lost * (1 - loss) ** (packets - lost) / 1000
            for loss in (most * (step + 0.5) / 1000 for step in range(1000))
            for lost in range(packets - sources + 1)
        )
        record(f"{sources} of {packets}", abs(mean - true) < 0.002, f"{mean:.2%} for {true:.2%}")
    sum_up()
