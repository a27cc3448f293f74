"""A promise of 99.9% with sizes that vary must not take minutes to plan. 0.4.0 took 9 s."""

from bugs.harness.case import CONTROL, KESTREL, conclude, need
from bugs.harness.commands import sets, timed

words = ["plan", KESTREL, *sets("promise=0.999", "video.variation=0.2", "segments=60")]
dense = sets("coding.scheme=systematic")
done, dense_s = timed(*words, *dense)
need(done.returncode == 0, "the dense plan failed")
limit_s = round(8 * dense_s)
done, used_s = timed(*words, *(dense if CONTROL else []), cpu_s=limit_s)
conclude(
    done.returncode == 0,
    f"a dense code takes {dense_s:.0f} s of CPU; the default "
    + ("takes" if done.returncode == 0 else "was stopped after")
    + f" {used_s:.0f} s",
)
