"""Promise 1, in bytes: a sample of the reported layers is decoded again and compared.

Agreeing with the simulation cannot show this, because the two share their decoder.
"""

import random
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from promises.history import Heard, History
from promises.judge.export import Outcomes
from promises.judge.findings import Findings, Rule
from promises.plans import checksum
from promises.run_directory import RunDirectory

SAMPLES = 60


@dataclass(frozen=True)
class Claim:
    segment: int
    phone: int
    layer: int


class LayerSample:
    def __init__(self, run: RunDirectory) -> None:
        self._run = run
        self._random = random.Random(0)
        self._segments = self._random.choices(range(run.settings.segments), k=SAMPLES)
        self._claims: list[Claim] = []

    def draw(self, segment: int, outcomes: Outcomes, replayable: NDArray[np.bool_]) -> None:
        wanted = self._segments.count(segment)
        if wanted and (phones := np.flatnonzero(replayable & (outcomes.layer > 0)).tolist()):
            for phone in self._random.choices(phones, k=wanted):
                self._claims.append(Claim(segment, phone, int(outcomes.layer[phone])))

    def check(self, program: Path, history: History, findings: Findings) -> None:
        aired = {
            (heard.segment, layer): stated
            for heard in history.of(Heard)
            for layer, stated in heard.checksums
        }
        for claim in self._claims:
            for layer, decoded in enumerate(self._decode(program, claim), start=1):
                source = self._run.settings.source_file(claim.segment, layer)
                true = (
                    checksum(source.read_bytes()) if source else aired.get((claim.segment, layer))
                )
                if true is None:
                    continue
                findings.figures["decoded layers compared with the source"] += 1
                if decoded != true:
                    findings.violate(Rule.TRUE_LAYERS, f"layer {layer} is false in {claim}")

    def _decode(self, program: Path, claim: Claim) -> list[int | None]:
        """The checksum of each claimed layer, or None if the phone does not have it."""
        with tempfile.TemporaryDirectory() as dump:
            options = [f"--phone={claim.phone}", f"--segment={claim.segment}", f"--dump={dump}"]
            command = [str(program), "explain", str(self._run.path), *options]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
            files = (Path(dump, f"layer{layer + 1}.bin") for layer in range(claim.layer))
            return [checksum(file.read_bytes()) if file.exists() else None for file in files]
