"""Promise 1, in bytes: a sample of the reported layers is decoded again and compared.

Agreeing with the simulation cannot show this, because the two share their decoder.
"""

import random
import subprocess
import tempfile
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from promises.checksum import layer_checksum, trailer_of
from promises.history import UNHEARD, Heard, History
from promises.judge.export import Mask, Outcomes
from promises.judge.findings import Findings, Rule
from promises.run_directory import Batch, RunDirectory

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
        self._spare = SAMPLES
        self._claims: list[Claim] = []

    def draw(
        self, segment: int, outcomes: Outcomes, replayable: Mask, batches: list[Batch]
    ) -> None:
        """Some phones by chance, and one of each host that lacked slots, up to as many again."""
        self._take(segment, outcomes, replayable, self._segments.count(segment))
        for batch in batches:
            if batch.lacked_slots and self._spare:
                seats = self._run.settings.phones_of(batch.host)
                seated = np.zeros_like(replayable)
                seated[seats] = replayable[seats]
                self._spare -= self._take(segment, outcomes, seated, 1)

    def take_all(self, segment: int, outcomes: Outcomes, phones: Mask) -> None:
        self._claims += (
            Claim(segment, phone, int(outcomes.layer[phone]))
            for phone in np.flatnonzero(phones).tolist()
        )

    def check(self, program: Path, history: History, findings: Findings) -> None:
        aired: dict[tuple[int, int], list[list[int]]] = defaultdict(list)
        for heard in history.of(Heard):
            for layer, *stated in heard.layers:
                aired[heard.segment, layer].append([heard.run, *stated])
        for claim in self._claims:
            before = self._run.settings.home_of(claim.phone).layers_before
            for layer, decoded in enumerate(self._decode(program, claim), start=1):
                if self._run.settings.renditions and layer < claim.layer:
                    continue
                source = self._run.settings.source_file(claim.segment, layer)
                if source:
                    is_true = decoded == source.read_bytes()
                elif (claim.segment, before + layer) in aired:
                    is_true = decoded is not None and all(
                        self._is_as_stated(decoded, claim.segment, before + layer, stated)
                        for stated in aired[claim.segment, before + layer]
                    )
                else:
                    continue
                findings.figures["decoded layers compared with the source"] += 1
                if not is_true:
                    what = "cannot be decoded again" if decoded is None else "is false"
                    findings.violate(Rule.TRUE_LAYERS, f"layer {layer} {what} in {claim}")

    def _is_as_stated(self, content: bytes, segment: int, layer: int, stated: list[int]) -> bool:
        """By the stored plan, and by each byte of the trailer that a tower was heard to send."""
        run, packet_bytes, seed, *heard = stated
        checksum = layer_checksum(
            content, run=run, segment=segment, layer=layer, seed=seed, packet_bytes=packet_bytes
        )
        trailer = trailer_of(checksum, len(content))
        return trailer == self._run.plan(segment).trailers[layer - 1] and all(
            byte in (UNHEARD, right) for byte, right in zip(heard, trailer, strict=True)
        )

    def _take(self, segment: int, outcomes: Outcomes, among: Mask, wanted: int) -> int:
        phones = np.flatnonzero(among & (outcomes.layer > 0)).tolist() if wanted else []
        chosen = self._random.sample(phones, min(wanted, len(phones)))
        self._claims += (Claim(segment, phone, int(outcomes.layer[phone])) for phone in chosen)
        return len(chosen)

    def _decode(self, program: Path, claim: Claim) -> list[bytes | None]:
        """The bytes of each claimed layer, or None if the phone does not have it."""
        with tempfile.TemporaryDirectory() as dump:
            options = [f"--phone={claim.phone}", f"--segment={claim.segment}", f"--dump={dump}"]
            command = [str(program), "explain", str(self._run.path), *options]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
            files = (Path(dump, f"layer{layer + 1}.bin") for layer in range(claim.layer))
            return [file.read_bytes() if file.exists() else None for file in files]
