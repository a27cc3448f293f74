"""One receiver of several is picked with `where`. The rows that it never wrote must show."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

PACKETS = 6000


def flags(receivers, lost, *options):
    rows = (
        f"{packet * 0.02:.2f},{name},1"
        for packet in range(PACKETS)
        for name in receivers
        if name != "A" or packet not in lost
    )
    file = write("walk.csv", ["time,phone,ok", *rows])
    return fit(file, "0-is-lost", "--column=ok", "--where=phone=A", *options)


for kind, lost in ("outage", range(2000, 2600)), ("scattered", one_in_ten(PACKETS)):
    if kind == "outage":
        control(flags("A", lost, "--skips=time"), lost_of, (600, PACKETS))
    for names in "AB", "ABCD":
        judge(f"{kind}, {names}", flags(names, lost), lost_of, (600, PACKETS))
        answer = flags(names, lost, "--skips=time")
        judge(f"{kind}, {names}, skips", answer, lost_of, (600, PACKETS), may_refuse=False)
sum_up()
