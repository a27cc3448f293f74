"""Picking rows with `where` takes no losses away."""

from cases.harness.case import write
from cases.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up
from cases.marks import case


@case("B1")
def test_rows_that_the_picked_receiver_never_wrote_show():
    """One receiver of several is picked with `where`. The rows that it never wrote must show."""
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


@case("B340")
def test_a_pause_left_out_of_counts_is_no_outage():
    """A pause that `where` leaves out of a table of counts is no outage: nothing was sent in it."""
    ROWS = range(300)
    PAUSE = range(100, 160)
    RIGHT = 240, 24_000

    def read(paused, *options):
        rows = (f"{at},paused,{paused}" if at in PAUSE else f"{at},run,100,{at % 3}" for at in ROWS)
        file = write("walk.csv", ["time,state,sent,lost", *rows])
        return fit(file, "counts", "--column=sent=sent,lost=lost", "--where=state=run", *options)

    control(read("100,0", "--skips=time"), lost_of, RIGHT)
    judge("zeros, with skips", read("0,0", "--skips=time"), lost_of, RIGHT, may_refuse=False)
    judge("no counts, with skips", read(",", "--skips=time"), lost_of, RIGHT)
    judge("zeros", read("0,0"), lost_of, RIGHT, may_refuse=False)
    sum_up()


@case("B343")
def test_a_perfect_receiver_can_be_picked_beside_a_dead_one():
    """A receiver that lost nothing can be picked with `where` beside one that got nothing."""
    RIGHT = 0, 1000

    def read(other):
        rows = (row for at in range(1000) for row in ("near,0", f"far,{other(at)}"))
        file = write("both.csv", ["phone,lost", *rows])
        return fit(file, "1-is-lost", "--column=lost", "--where=phone=near")

    control(read(lambda at: at % 2), lost_of, RIGHT)
    judge("the other is dead", read(lambda _: 1), lost_of, RIGHT, may_refuse=False)
    sum_up()


@case("B346")
def test_an_outage_left_out_at_the_end_counts():
    """An outage that `where` leaves out must count at the end of a file too, or be refused."""
    ROWS = 3000
    OUTAGE = range(ROWS - 300, ROWS)
    LOST = {*OUTAGE, *(at for at in range(ROWS) if at % 100 == 50)}
    RIGHT = len(LOST), ROWS

    file = write(
        "walk.csv",
        ["time,tech,lost"]
        + [
            f"{at * 0.02:.2f},{'NO SERVICE' if at in OUTAGE else 'LTE'},{int(at in LOST)}"
            for at in range(ROWS)
        ],
    )

    control(fit(file, "1-is-lost", "--column=lost"), lost_of, RIGHT)
    with_service = fit(file, "1-is-lost", "--column=lost", "--where=tech=LTE")
    judge("the rows with service", with_service, lost_of, RIGHT)
    sum_up()


@case("L35")
def test_the_picked_receivers_outage_at_either_end_counts():
    """In a log of two receivers, the chosen one's outage at the start or the end must not
    vanish.
    """

    def walk(form, dead, *options):
        """Receiver a writes nothing while it is dead, and b goes on."""
        headings, cells = ("sent,lost", "100,0") if form == "counts" else ("lost", "0")
        rows = (
            f"{at},{ue},{cells}" for at in range(300) for ue in "ab" if ue == "b" or at not in dead
        )
        file = write("walk.csv", [f"time,ue,{headings}", *rows])
        column = "--column=sent=sent,lost=lost" if form == "counts" else "--column=lost"
        return fit(file, form, column, "--where=ue=a", *options, interval=1000)

    for form, right in ("counts", (3000, 30000)), ("1-is-lost", (30, 300)):
        control(walk(form, range(100, 130), "--skips=time"), lost_of, right)
        for dead in range(270, 300), range(30):
            judge(f"{form}, dead in {dead}", walk(form, dead), lost_of, right)
            judge("  with skips", walk(form, dead, "--skips=time"), lost_of, right)
    sum_up()


@case("L70")
def test_flags_left_out_do_not_take_the_losses_with_them():
    """Among flags, rows that `where` leaves out must not take the losses away with them."""
    ROWS = 15_000
    OUTAGE = range(7000, 7150)
    LOST = {*OUTAGE, *(at for at in range(ROWS) if at % 100 in (50, 51))}
    RIGHT = len(LOST), ROWS

    file = write(
        "walk.csv",
        ["seq,time,tech,status,lost"]
        + [
            f"{at},{at * 0.02:.2f},{'NO SERVICE' if at in OUTAGE else 'LTE'},"
            + ("timeout,1" if at in LOST else "ok,0")
            for at in range(ROWS)
        ],
    )

    def read(*options):
        return fit(file, "1-is-lost", "--column=lost", *options)

    control(read(), lost_of, RIGHT)
    judge("the arrivals alone", read("--where=status=ok"), lost_of, RIGHT)
    judge("and skips", read("--where=status=ok", "--skips=seq"), lost_of, RIGHT)
    judge("the rows with service", read("--where=tech=LTE"), lost_of, RIGHT)
    judge("and skips", read("--where=tech=LTE", "--skips=time"), lost_of, RIGHT)
    sum_up()
