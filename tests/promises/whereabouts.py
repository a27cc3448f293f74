"""Which group each phone is in, worked out anew from the scenario's moves."""

import itertools
import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from promises.placement import first_draws
from promises.run_directory import Settings

MOVES_STREAM = 17


def groups_by_segment(settings: Settings) -> Iterator[NDArray[np.int64]]:
    """For each segment from 0, the index of each phone's group."""
    names = [group.name for group in settings.groups]
    sizes = [group.phones.stop - group.phones.start for group in settings.groups]
    homes = np.repeat(np.arange(len(names)), sizes)
    draws = first_draws(MOVES_STREAM, settings.seed, slice(0, len(settings.moves))).tolist()
    waiting = sorted(zip(settings.moves, draws), key=lambda pair: float(pair[0]["at_s"]))
    visited, back_at = homes.copy(), np.zeros(settings.phones)
    for segment in itertools.count():
        now = segment * settings.segment_s + 1e-10
        while waiting and waiting[0][0]["at_s"] < now:
            move, draw = waiting.pop(0)
            own = np.flatnonzero(homes == names.index(move["from"]))
            queue = np.roll(own, -(draw * len(own) >> 64))
            taken = queue[back_at[queue] < now][: math.floor(move["share"] * len(own) + 0.5)]
            visited[taken] = names.index(move["to"])
            back_at[taken] = move["at_s"] + move["for_s"]
        yield np.where(back_at < now, homes, visited) if settings.moves else homes
