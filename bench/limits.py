"""What depends on a machine's speed, and so is no test: loads at its limit, and slow corners."""

import os
import re
import resource
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from programs import ROOT, Cores, example, json_from, print_head, print_row, settings, verdict_of

KESTREL = example("kestrel-arena")
STORMY_VENUE = ROOT / "bench/stormy-venue.toml"
BACK_END = ("tower-1", "store-1", "store-2", "collector-1", "collector-2", "collector-3")
RESTARTS = ",".join(
    f"{{at_s={at_s},action='restart',node='{node}'}}" for at_s in (5.6, 13.7) for node in BACK_END
)
CROWDS: dict[str, list[str]] = {
    "Calm": [],
    "The back end restarts": settings(f"fault=[{RESTARTS}]"),
    "An event": settings("event=[{at_s=3,for_s=3,group='*',loss=0.4}]", "budget=2500"),
}
PLANS: dict[str, list[object]] = {
    "A promise of 99.9%, and sizes that vary": [
        KESTREL,
        *settings("promise=0.999", "video.variation=0.2", "segments=60"),
    ],
    "A trace under shared fades": [
        ROOT / "examples/measured-venue/venue.toml",
        *settings("segments=600", "shared_fades={loss=0.4,burst_ms=100}"),
        *settings("plan_for=0.99", "budget=900"),
    ],
    "A venue that its events break": [STORMY_VENUE],
}


def advised(layercast: Path, option: str, *words: object) -> str:
    """What `run` offers for that option, as it refuses these words."""
    with tempfile.TemporaryDirectory() as folder:
        refusal = json_from(layercast, "run", *words, "--out", Path(folder) / "out", "--json")
    return str(re.findall(rf"{option} (\d+)", refusal["error"])[0])


def print_advised_loads(layercast: Path) -> None:
    title = "kestrel-arena, with the load that `run` advises for this machine."
    print_head(title, "Run", "Advice", "Missed")
    arena: list[object] = [KESTREL, "--segments", 20, *settings("budget=1040", "spread_ms=750")]
    cores = len(os.sched_getaffinity(0))
    rows = [(name, "--phones", 20_000_000, arena + [*more]) for name, more in CROWDS.items()]
    small = arena + ["--hosts", 3 * cores, "--phones", 1200 * cores]
    for name, option, too_many, words in [
        *rows,
        ("Receivers", "--receivers-per-host", 400, small),
    ]:
        advice = advised(layercast, option, *words, option, too_many)
        verdict = verdict_of(layercast, "run", *words, option, advice, "--force")
        print_row(name, f"{option} {advice}", verdict["causes"].get("missed", 0))


def print_cpu_of(name: str, *command: object) -> None:
    before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    with Cores().one():
        json_from(*command, "--json")
    print_row(name, f"{resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before:.1f}")


def print_slow_commands(layercast: Path) -> None:
    print_head("Commands on their slowest inputs.", "Command and input", "Seconds of CPU")
    for name, words in PLANS.items():
        print_cpu_of(f"`plan`: {name}", layercast, "plan", *words)
    with tempfile.TemporaryDirectory() as folder:
        name = "`simulate`: The same venue, with its search for advice"
        print_cpu_of(name, layercast, "simulate", STORMY_VENUE, "--out", Path(folder) / "out")
        counts = Path(folder) / "counts.csv"
        counts.write_text("sent,lost\n" + "25,25\n" * 4000 + "25,0\n25,-1\n" * 100_000)
        name = "`fit`: 204,000 counts, half of them negative"
        keys = "--format counts --interval-ms 10 --even-rows --surplus late".split()
        print_cpu_of(name, layercast, "fit", counts, *keys)


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def print_watching(layercast: Path) -> None:
    """Short segments give the chart the steps of an eight minutes' run in a fifth of the time."""
    words = [
        KESTREL,
        "--phones",
        200,
        "--segments",
        1000,
        *settings("segment_ms=200", "budget=400"),
    ]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.addheaders = [("Accept-Encoding", "gzip, deflate, br, zstd")]
    with tempfile.TemporaryDirectory() as folder:
        command = [*map(str, [layercast, "run", *words]), "--out", f"{folder}/out"]
        output = subprocess.DEVNULL
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as run:
            assert run.stderr
            url = next(
                found[0] for line in run.stderr if (found := re.search(r"http://\S+/", line))
            )
            time.sleep(70)
            earlier = cpu_seconds(run.pid)
            time.sleep(20)
            before = cpu_seconds(run.pid)
            idle = (before - earlier) / 20
            opener.open(url).read()
            first, start = cpu_seconds(run.pid), time.monotonic()
            while time.monotonic() < start + 40:
                opener.open(url + "next").read()
            share = (cpu_seconds(run.pid) - first) / (time.monotonic() - start)
            run.terminate()
            run.communicate()
    print_head("What one watcher of the live page costs `run`.", "First look, s of CPU", "Then")
    print_row(f"{first - before:.1f}", f"{share - idle:.0%} of a core")
