"""The processes that a case starts, and their children."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

_started = []


def start(words, log=None, **options):
    """In the background, until the case ends at the latest. Its output is added to `log`."""
    with open(log or os.devnull, "ab") as out:
        options = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": out} | options
        process = subprocess.Popen([str(word) for word in words], **options)
    _started.append(process)
    return process


def _of_each_thread(pid, name):
    """That file of each. A thread that ends meanwhile hides no other."""
    texts = []
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                texts.append((thread / name).read_text())
    return texts


def children(pid):
    return [int(child) for text in _of_each_thread(pid, "children") for child in text.split()]


def family(pid):
    """It and its descendants, the eldest first."""
    pids = [pid]
    for one in pids:
        pids += children(one)
    return pids


def words_of(pid):
    """None once it has ended."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
    return []


def states_of(pid):
    """A letter for each thread, as `ps` shows it."""
    return "".join(text.rpartition(") ")[2][:1] for text in _of_each_thread(pid, "stat"))


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def kill(*processes):
    """With their descendants, all at once. Returns when their ports and locks are free."""
    pids = [pid for process in processes if process.poll() is None for pid in family(process.pid)]
    send(pids, signal.SIGKILL)
    for process in processes:
        process.wait()
    end = time.monotonic() + 10
    while any(states_of(pid).strip("ZX") for pid in pids) and time.monotonic() < end:
        time.sleep(0.002)


def end_all():
    kill(*_started)
