"""Scenarios from plain values."""

import itertools
import json

from cases.harness.case import write
from cases.harness.claims import layercast
from cases.harness.commands import call, new_directory, sets, simulate

LTE = {"standard": "lte-broadcast", "mhz": 10, "mcs": [4, 9, 14, 20]}
TWO_MODES = [{"name": "slow", "packet_bytes": 80}, {"name": "fast", "packet_bytes": 120}]
_numbers = itertools.count()


def _toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {_toml(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(_toml, value)) + "]"
    return json.dumps(value)


def scenario(**keys):
    return write(
        f"s{next(_numbers)}.toml", [f"{key} = {_toml(each)}" for key, each in keys.items()]
    )


def sizes(*layers):
    """A table with each layer's bytes in each segment."""
    heading = "segment" + "".join(f",layer{index + 1}" for index in range(len(layers)))
    rows = (",".join(map(str, row)) for row in zip(itertools.count(), *layers))
    return write(f"sizes{next(_numbers)}.csv", [heading, *rows]).name


def group(name, phones, target_layer=1, **channel):
    return {"name": name, "phones": phones, "target_layer": target_layer, **channel}


def event(at_s, for_s, name, **channel):
    return {"at_s": at_s, "for_s": for_s, "group": name, **channel}


def move(at_s, for_s, share=0.8):
    return {"at_s": at_s, "for_s": for_s, "from": "a", "to": "b", "share": share}


def at_min_budget(file, spare=0):
    return f"budget={layercast('plan', file)['min_budget'] + spare}"


def advice_for(file, *changes):
    """None unless the run is broken."""
    run = new_directory()
    if simulate(file, *sets(*changes), out=run)["verdict"] != "broken":
        return None
    return json.loads(call("advise", run).stdout)
