"""With a trace for each mode, a group's `traces` list each file once."""

from pathlib import Path

from bugs.harness.case import TMP, write
from bugs.harness.tables import GROUP, ask, record, sum_up

MODES = "slow", "fast"
text = "budget = 400\nsegments = 5\nspread_ms = 0\n"
text += "mode = [{name = 'slow', packet_bytes = 500}, {name = 'fast', packet_bytes = 1000}]\n"
text += f"[video]\nlayer_kbps = [100]\n{GROUP}[group.mode_trace]\n"
for mode in MODES:
    write(f"{mode}.txt", "0000000001" * 100)
    text += f"{mode} = {{ file = '{mode}.txt', format = '1-is-lost', interval_ms = 10 }}\n"
scenario = write("s.toml", text)
for command, *options in ["plan"], ["simulate", "--out", TMP / "run"]:
    traces = ask(command, scenario, *options)["groups"][0]["traces"]
    files = tuple(Path(trace.rpartition(",")[0]).stem for trace in traces)
    record(command, files == MODES, f"{files}")
sum_up()
