"""Made-up traces and tables of sizes, and what the commands read in them."""

import json
import random
import subprocess

from cases.harness.case import conclude, need, write
from cases.harness.commands import call

GROUP = '[[group]]\nname = "stand"\nphones = 100\ntarget_layer = 1\n'
_results = []


def ask(*words, timeout=None):
    """The command's object, with its `status` and `stderr`. Past the timeout, the status is 124."""
    try:
        done = call(*words, "--json", timeout=timeout)
    except subprocess.TimeoutExpired:
        return {"status": 124, "stderr": ""}
    return json.loads(done.stdout or "{}") | {"status": done.returncode, "stderr": done.stderr}


def fit(files, form, *options, interval=None, even_rows=True):
    files = files if isinstance(files, list) else [files]
    if form == "counts" and even_rows:
        options = (*options, "--even-rows")
    return ask(
        "fit",
        *files,
        "--format",
        form,
        "--interval-ms",
        interval or (1000 if form == "counts" else 20),
        *options,
    )


def plan_sizes(table, columns=None):
    named = f"columns = {json.dumps(columns)}\n" if columns else ""
    return ask(
        "plan",
        write(
            "s.toml",
            (
                f'budget = 2000\nspread_ms = 0\n[video]\nsizes = "{table.name}"\n{named}{GROUP}loss'
                " = 0.1\n"
            ),
        ),
    )


def one_in_ten(count, seed=1):
    """Which of the packets from 0 are lost: exactly a tenth, and neither the first nor the last."""
    return set(random.Random(seed).sample(range(1, count - 1), count // 10))


def ladder(rows, seed=1):
    """Each segment's bytes, in three layers."""
    draw = random.Random(seed)
    return [
        [draw.randrange(mean * 9 // 10, mean * 11 // 10) for mean in (37500, 87500, 125000)]
        for _ in range(rows)
    ]


def kbps_of(rows):
    return [
        round(sum(sum(row[:top]) for row in rows) * 8 / 1000 / len(rows))
        for top in range(1, len(rows[0]) + 1)
    ]


def lost_of(answer):
    return answer["trace"]["lost"], answer["trace"]["packets"]


def rates_of(answer):
    return [round(rate) for rate in answer["layer_kbps"]]


def record(name, is_right, text):
    _results.append(is_right)
    print(f"{'ok   ' if is_right else 'WRONG'} {name}: {text}")


def judge(name, answer, figure, right, may_refuse=True, is_near=None):
    """`right` is None where only a refusal will do."""
    if answer["status"] == 2:
        return record(name, may_refuse, "refused: " + answer["error"].splitlines()[0][:130])
    if answer["status"] not in (0, 3):
        return record(name, False, f"status {answer['status']}")
    got = figure(answer)
    is_right = right is not None and (is_near(got, right) if is_near else got == right)
    record(name, is_right, f"{got}, right is {'a refusal' if right is None else right}")


def control(answer, figure, right):
    is_read = answer["status"] in (0, 3) and figure(answer) == right
    need(is_read, f"the clean file does not give {right}: {answer['stderr'][-200:]}")


def sum_up():
    conclude(all(_results), f"{_results.count(False)} of {len(_results)} wrong")
