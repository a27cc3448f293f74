"""Sizing a venue from a measured trace."""

import re
import subprocess
import tomllib
from pathlib import Path

import pytest

from program import EXAMPLES, SMALL_CELL, Program, write_scenario

pytestmark = pytest.mark.needs(cores=1)

VENUE = EXAMPLES / "measured-venue"
FIT_WALK = ("fit", VENUE / "walk.txt", "--format", "1-is-lost", "--interval-ms", 20)
WITHOUT_LAST_LOSS = SMALL_CELL[: SMALL_CELL.rindex("loss =")]


def test_the_whole_output_and_the_replay_line_each_paste_into_a_group(
    layercast: Program, tmp_path: Path
) -> None:
    text = layercast(*FIT_WALK, "--segment-ms", 250).stdout
    fit = layercast.json(*FIT_WALK, "--segment-ms", 250)
    assert tomllib.loads(text) == {"loss": fit["loss"], "burst_ms": fit["burst_ms"]}
    assert fit["long_enough"]

    def min_budget(lines: str) -> int:
        scenario = write_scenario(tmp_path, WITHOUT_LAST_LOSS + lines)
        return int(layercast.json("plan", scenario, "--set", "budget=2000")["min_budget"])

    assert min_budget(text) >= min_budget(fit["replay_line"])


def test_the_example_venue_holds_what_fit_prints_and_keeps_its_promises(
    layercast: Program, tmp_path: Path
) -> None:
    assert layercast.json(*FIT_WALK)["model_lines"] in (VENUE / "venue.toml").read_text()
    verdict = layercast.json("simulate", VENUE / "venue.toml", "--phones", 400, "--out", tmp_path)
    assert verdict["verdict"] == "kept"


def test_a_short_trace_with_one_long_outage_gets_both_warnings(
    layercast: Program, tmp_path: Path
) -> None:
    trace = tmp_path / "Tribüne süd.txt"
    received = [number for number in range(6000) if number % 20 and not 1000 < number < 1800]
    trace.write_text("\ufeff" + "\r\n".join(map(str, received)), encoding="utf-8")
    done = layercast(
        "fit", trace, "--format", "received-seq", "--interval-ms", 10, "--restarts=false"
    )
    assert "the model and the replay disagree: one very long outage" in done.stdout
    assert "cannot support a promise of 99%" in done.stdout
    assert "assuming that packets 1 to 5999 were sent" in done.stderr


def test_several_files_are_spots_and_the_model_is_for_the_worst(
    layercast: Program, tmp_path: Path
) -> None:
    (tmp_path / "box.csv").write_text("second,sent,lost\n0,250,0\n1,250,5\n")
    (tmp_path / "stairs.csv").write_text("second,sent,lost\n0,250,100\n1,250,125\n2,250,90\n")
    command: tuple[object, ...] = (
        "fit",
        tmp_path / "*.csv",
        "--format",
        "counts",
        "--even-rows",
        "--interval-ms",
        1000,
    )
    assert "--column" in layercast(*command, status=2).stderr
    command += ("--column", "sent=sent,lost=3")
    fit = layercast.json(*command)
    assert [(spot["lost"], spot["packets"]) for spot in fit["spots"]] == [(5, 500), (315, 750)]
    assert fit["trace"]["seconds"] == 3
    assert fit["trace"]["source"].endswith('stairs.csv, column 2 ("sent"), column 3 ("lost")')
    assert fit["loss"] >= 0.42
    assert layercast.json(*command, "--joined")["trace"]["lost"] == 320


def test_counts_give_the_ends_that_an_outage_lies_between_and_no_measurement(
    layercast: Program, tmp_path: Path
) -> None:
    trace = tmp_path / "walk.csv"
    trace.write_text("sent,lost\n" + "1000,100\n" * 40)
    command = ("fit", trace, "--format", "counts", "--even-rows", "--interval-ms", 10_000)
    done, fit = layercast(*command), layercast.json(*command)
    assert "Outages last" not in done.stdout
    assert "10.0 ms, if they were spread evenly, and 2000.0 ms" in done.stdout
    assert "The replay assumes one outage" in done.stderr
    assert fit["if_scattered"]["longest_outage_ms"] == 10
    assert fit["if_scattered"]["burst_ms"] < 20 < 500 < fit["burst_ms"]


@pytest.mark.parametrize(
    "reply",
    [
        "64 bytes from 192.0.2.1: icmp_seq={} ttl=64 time={}.001 ms",
        "64 bytes from 192.0.2.1: icmp_seq={} ttl=128 time={},001 ms",
        "64 Bytes von 192.0.2.1: icmp_seq={} ttl=64 Zeit={},01 ms",
        "[1773500520,25] 64 octets de 192.0.2.1 : icmp_seq={} ident=7 ttl=64 temps={}\u00a0ms",
        "16 bytes from 2001:db8::1, icmp_seq={} hlim=64 time={}.250 ms",
    ],
)
def test_the_line_offered_for_a_log_of_ping_keeps_its_prompt_replies_in_any_language(
    layercast: Program, tmp_path: Path, reply: str
) -> None:
    log, walk = tmp_path / "ping.log", tmp_path / "walk.txt"
    lines = [reply.format(number, number) for number in range(1, 121) if number != 50]
    lines.insert(49, "From 192.0.2.2 icmp_seq=50 Destination Host Unreachable")
    log.write_text("\n".join(lines), encoding="utf-8")
    keys = ("--format", "received-seq", "--interval-ms", 20, "--first", 1, "--sent", 120)
    offer = re.search("grep -oP '(.*)'", layercast("fit", log, *keys, status=2).stderr)
    assert offer and offer[0] in (EXAMPLES.parent / "docs/traces.md").read_text()
    walk.write_bytes(subprocess.check_output(["grep", "-oP", offer[1], log]))
    assert layercast.json("fit", walk, *keys)["trace"]["lost"] == 22


@pytest.mark.parametrize(
    ("table", "options", "losses"),
    [
        (
            "a b,tx,rx\nx,9,9\ny,4,3\ny,8,6\n",
            "counts --column sent=tx,received=rx --totals --slowest-rate 200 --surplus late",
            (2, 8),
        ),
        (
            "a b,sent,lost\nx,9,9\ny,4,1\ny,8,2\n",
            "counts --totals false --even-rows --late-polls",
            (3, 12),
        ),
        (
            "a b,n\nx,9\ny,254\ny,1\ny,2\n",
            "received-seq --column n --wrap-bits 8 --short-outages",
            (2, 5),
        ),
        ("a b,n\nx,9\ny,1\ny,1\ny,2\n", "received-seq --replies --first 1 --sent 3", (2, 3)),
    ],
)
def test_each_option_reads_the_table_and_so_does_the_replay_line(
    layercast: Program, tmp_path: Path, table: str, options: str, losses: tuple[int, int]
) -> None:
    trace = tmp_path / "trace.csv"
    trace.write_text(table)
    command = ("fit", trace, "--interval-ms", 20, "--where", "a b=y", "--format")
    fit = layercast.json(*command, *options.split())
    assert (fit["trace"]["lost"], fit["trace"]["packets"]) == losses
    scenario = write_scenario(tmp_path, WITHOUT_LAST_LOSS + fit["replay_line"])
    notes = layercast("plan", scenario, "--set", "budget=2000").stderr
    assert "loses {} of its {} packets".format(*losses) in notes


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--format 1-is-lost", "--interval-ms: is missing"),
        ("--interval-ms 20", "--format: is missing"),
        ("", "A table needs `format`"),
        ("--format 1-is-lost --interval-ms 0", "--interval-ms: must be a number from"),
        ("--format 1-is-lost --interval-ms nan", "--interval-ms: must be a number from"),
        ("--format one-is-lost --interval-ms 20", "did you mean 1-is-lost?"),
        ("--format 1-is-lost --interval-ms 20 --sent 5", "`sent` is 5"),
        ("--format 1-is-lost --interval-ms 20 --totals", "--totals: applies only to"),
        ("--format 1-is-lost --interval-ms 20 --where ok", "--where: expected KEY=VALUE"),
        ("--format received-seq --interval-ms 20", "walk.txt, line 2"),
    ],
)
def test_bad_input_is_refused(layercast: Program, options: str, message: str) -> None:
    assert message in layercast("fit", VENUE / "walk.txt", *options.split(), status=2).stderr
