"""A promise of 99.9% with sizes that vary must not take minutes to plan. It did, since every size
got certificates for XOR rows. A dense code needs none. `bench/run limits` has the time.
"""

from bugs.harness.case import CONTROL, KESTREL, conclude
from bugs.harness.commands import as_json, sets

words = ["plan", KESTREL, *sets("promise=0.999", "video.variation=0.2", "segments=60")]
dense = sets("coding.scheme=systematic")
layers = as_json(*words, *(dense if CONTROL else []))["layers"]
weights = [layer["weight"] for layer in layers]
conclude(not any(weights), f"the weights of the layers' XOR rows are {weights}")
