"""RTP's timestamps and an outage of nearly a turn must not get a sound capture refused."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def outage(length):
    numbers = (str((100 + at) % 65_536) for at in range(70_000) if not 2000 <= at < 2000 + length)
    answer = fit(write("walk.txt", list(numbers)), "received-seq", "--sent=70000", interval=1)
    return answer, lost_of, (length, 70_000)


control(*outage(64_000))
for length in 65_000, 65_500:
    judge(f"{length} lost", *outage(length), may_refuse=False)
frames = [frame for frame in range(300) for _ in range(60 if frame == 0 else 2 + frame * frame % 5)]
rows = (f"{at + 1},{3000 * frame}" for at, frame in enumerate(frames) if at != 500)
answer = fit(write("walk.csv", ["rtp.seq,rtp.timestamp", *rows]), "received-seq", "--column=1")
judge("rtp.timestamp", answer, lost_of, (1, len(frames)), may_refuse=False)
sum_up()
