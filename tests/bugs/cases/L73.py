"""A column of times that gives the rows another length than the scenario does must not pass."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, kbps_of, ladder, plan_sizes, rates_of, sum_up

OUTAGE = range(7000, 7150)


def outage_of(answer):
    return round(answer["trace"]["longest_outage_ms"])


def numbers(time_of):
    rows = (f"{time_of(at):.3f},{at}" for at in range(15_000) if at not in OUTAGE)
    return fit(write("seq.csv", ["time,seq", *rows]), "received-seq", "--column=seq")


control(numbers(lambda at: 0.02 * at), outage_of, 3000)
judge("numbers every 100 ms", numbers(lambda at: 0.1 * at), outage_of, 15_000)
halved = numbers(lambda at: 0.02 * (at + min(max(at - 6000, 0), 2000)))
judge("numbers at half the rate for 80 s", halved, outage_of, 6000)

rows = (f"{0.1 * at:.3f},{int(at in OUTAGE)}" for at in range(15_000))
flags = fit(write("flags.csv", ["time,lost", *rows]), "1-is-lost", "--column=lost")
judge("flags every 100 ms", flags, outage_of, 15_000)

rows = (f"14:{at // 12:02}:{at % 12 * 5:02},500,{500 * (at in (50, 51))}" for at in range(200))
file = write("counts.csv", ["time,sent,lost", *rows])
judge("counts every 5 s", fit(file, "counts", "--column=sent=sent,lost=lost"), outage_of, 10_000)

sizes = ladder(30)
rows = (
    f"{at / 25:.2f}," + ",".join(str(size // 25) for size in sizes[at // 25]) for at in range(750)
)
frames = plan_sizes(write("frames.csv", ["pts_time,a,b,c", *rows]), ["a", "b", "c"])
judge("sizes, a row for each frame", frames, rates_of, kbps_of(sizes))
sum_up()
