"""`skips` must not invent losses where times have thousands separators, or drop a fraction of 0."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

RIGHT = 1635, 15000


def walk(clock):
    """A packet every 20 ms, and no rows for 30 s."""
    kept = (at for at in range(15000) if not 10000 <= at < 11500)
    rows = (f"{clock(20 * at)};{int(at % 100 == 7)}" for at in kept)
    return fit(
        write("walk.csv", ["time;lost", *rows]), "1-is-lost", "--column=lost", "--skips=time"
    )


def java_duration(ms):
    return "PT" + (f"{ms // 60000}M" if ms >= 60000 else "") + f"{ms % 60000 / 1000:g}S"


control(walk(str), lost_of, RIGHT)
judge("1,020", walk("{:,}".format), lost_of, RIGHT)
judge("1.020", walk(lambda ms: f"{ms:,}".replace(",", ".")), lost_of, RIGHT)
judge("PT4M59.02S", walk(java_duration), lost_of, RIGHT)
judge("4m59.02s", walk(lambda ms: java_duration(ms)[2:].lower()), lost_of, RIGHT)
sum_up()
