"""Checks Layercast's promises from outside. Exits with 1 if a rule was violated."""

import argparse
import asyncio
import json
import tempfile
import tomllib
from pathlib import Path

from promises.cluster import Cluster
from promises.faults import Fault, Kind, read_faults
from promises.history import History
from promises.judge.findings import Findings
from promises.judge.judgement import DEFAULT_SLACK_S, Case, judge
from promises.lab.conditions import Conditions
from promises.lab.trial import Trial, conduct, enter_namespaces
from promises.match.play import play
from promises.match.sizes import SIZES, many_hosts
from promises.planted.bugs import BUGS, show_caught
from promises.random_faults import Dice
from promises.record.recorder import record
from promises.run_directory import RunDirectory
from promises.runner import default_program
from promises.schedules import SCHEDULES


def _present(findings: Findings, arguments: argparse.Namespace) -> int:
    print(json.dumps(findings.as_json()) if arguments.json else findings)
    return int(bool(findings.violations))


def _record(arguments: argparse.Namespace) -> int:
    asyncio.run(record(Cluster(arguments.cluster), arguments.history))
    return 0


def _judge(arguments: argparse.Namespace) -> int:
    run = RunDirectory(arguments.run)
    case = Case(
        arguments.program,
        run,
        [RunDirectory(path) for path in arguments.simulations],
        History.read(arguments.history, run.settings.run),
        read_faults(arguments.faults) if arguments.faults else [],
        arguments.slack,
    )
    return _present(judge(case), arguments)


def _trial(arguments: argparse.Namespace) -> int:
    enter_namespaces()
    with tempfile.TemporaryDirectory() as scratch:
        trial = SCHEDULES[arguments.schedule].trial(Path(scratch))
        return _present(conduct(trial, arguments.program, arguments.out), arguments)


def _match(arguments: argparse.Namespace) -> int:
    if arguments.hosts and arguments.size != "many":
        raise SystemExit("--hosts is only for the size `many`")
    enter_namespaces()
    match = many_hosts(arguments.hosts) if arguments.hosts else SIZES[arguments.size]
    findings = play(match, arguments.failing_feed, arguments.program, arguments.out)
    return _present(findings, arguments)


def _calm(arguments: argparse.Namespace) -> int:
    return _rehearse(arguments, [])


def _random(arguments: argparse.Namespace) -> int:
    segment_s = tomllib.loads(arguments.scenario.read_text()).get("segment_ms", 1000) / 1000
    kinds = {kind for kind in Kind.__members__.values() if kind not in arguments.without}
    dice = Dice(arguments.seed, arguments.hosts, arguments.receivers_per_host, kinds)
    faults = dice.draw(arguments.segments * segment_s, arguments.mean_gap, arguments.reckless)
    if arguments.entangled:
        faults = dice.entangle(faults, arguments.segments * segment_s)
    return _rehearse(arguments, faults)


def _rehearse(arguments: argparse.Namespace, faults: list[Fault]) -> int:
    enter_namespaces()
    options = [f"--segments={arguments.segments}"]
    options += (f"--set={setting}" for setting in arguments.set)
    if arguments.phones:
        options.append(f"--phones={arguments.phones}")
    trial = Trial(
        arguments.scenario,
        options,
        faults,
        arguments.hosts,
        arguments.receivers_per_host,
        arguments.rival_towers,
        Conditions(arguments.loss, arguments.duplication, arguments.reordering, arguments.delay_ms),
        stand_ins=arguments.stand_ins,
    )
    return _present(conduct(trial, arguments.program, arguments.out), arguments)


def _planted(arguments: argparse.Namespace) -> int:
    bugs = [BUGS[name] for name in arguments.only or BUGS]
    return int(not show_caught(bugs, arguments.program, arguments.out))


def _path(text: str) -> Path:
    return Path(text).resolve()


def _chance(text: str) -> float:
    if not 0 <= float(text) < 1:
        raise argparse.ArgumentTypeError("a chance is below 1, such as 0.01 for 1%")
    return float(text)


def _rehearsal_options() -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(add_help=False)
    options.add_argument("scenario", type=_path)
    options.add_argument("--segments", type=int, required=True)
    options.add_argument("--phones", type=int)
    options.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options.add_argument("--hosts", type=int, default=12)
    options.add_argument("--receivers-per-host", type=int, default=2)
    options.add_argument("--rival-towers", action="store_true", help="they propose other plans")
    options.add_argument("--stand-ins", action="store_true", help="hosts play each other's phones")
    network = options.add_argument_group("for every packet between two nodes")
    for harm in ("loss", "duplication", "reordering"):
        network.add_argument(f"--{harm}", type=_chance, default=0.0, metavar="CHANCE")
    network.add_argument("--delay-ms", type=float, default=0.0, metavar="MS", help="each way")
    return options


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    judging = argparse.ArgumentParser(add_help=False)
    judging.add_argument("--program", type=_path, default=default_program(), help="layercast")
    judging.add_argument("--json", action="store_true")
    working = argparse.ArgumentParser(add_help=False)
    working.add_argument("--out", type=_path, required=True, help="a new directory")
    rehearsing = [judging, working, _rehearsal_options()]

    command = commands.add_parser("record", help="record a cluster until SIGTERM or SIGINT")
    command.add_argument("cluster", type=_path, help="what init wrote, with the operator's keys")
    command.add_argument("history", type=_path, help="a new directory")
    command.set_defaults(action=_record)

    command = commands.add_parser("judge", parents=[judging], help="judge a recorded run")
    command.add_argument("run", type=_path, help="the --out of run")
    command.add_argument("history", type=_path, help="what record wrote")
    command.add_argument("simulations", type=_path, nargs="+", help="the --out of simulate")
    command.add_argument("--faults", type=_path, help="the log of faults")
    command.add_argument(
        "--slack", type=float, default=DEFAULT_SLACK_S, help="seconds by which its times may be off"
    )
    command.set_defaults(action=_judge)

    command = commands.add_parser("trial", parents=[judging, working], help="run a test's schedule")
    command.add_argument("schedule", choices=SCHEDULES)
    command.set_defaults(action=_trial)

    command = commands.add_parser(
        "match", parents=[judging, working], help="run a whole match on cheap machines"
    )
    command.add_argument("size", choices=SIZES)
    command.add_argument("--failing-feed", action="store_true", help="which must break it")
    command.add_argument("--hosts", type=int, help="of the size `many`, if not on 18 cores")
    command.set_defaults(action=_match)

    command = commands.add_parser("calm", parents=rehearsing, help="run a scenario without faults")
    command.set_defaults(action=_calm)

    command = commands.add_parser("random", parents=rehearsing, help="run random faults")
    command.add_argument("--seed", type=int, default=1, help="of the faults")
    command.add_argument("--mean-gap", type=float, default=5.0, help="seconds between faults")
    command.add_argument("--without", type=Kind, nargs="+", default=[], metavar="KIND")
    command.add_argument("--reckless", action="store_true", help="go past promise 3's limits")
    command.add_argument("--entangled", action="store_true", help="overlap faults on one host")
    command.set_defaults(action=_random)

    command = commands.add_parser(
        "planted", parents=[judging, working], help="show planted bugs caught"
    )
    command.add_argument("--only", nargs="+", choices=BUGS, metavar="BUG")
    command.set_defaults(action=_planted)

    arguments = parser.parse_args()
    status: int = arguments.action(arguments)
    return status
