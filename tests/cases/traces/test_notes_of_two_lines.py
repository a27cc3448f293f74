"""A note of two lines."""

from cases.harness.case import CONTROL, conclude, write
from cases.harness.tables import GROUP, ask
from cases.marks import case

CELL = f"""budget = 200
mode = [{{ name = "b", packet_bytes = 1000, sinr_db = 2 }}]
video.layer_kbps = [300]
{GROUP}sinr_db = {{ file = "seats.csv", column = "sinr" }}
fading = false
"""


@case("V266")
def test_a_quoted_cell_may_begin_with_a_line_break():
    note = ('"a' if CONTROL else '"') + '\nbehind a pillar"'
    seats = (f"A{at},{10 + at % 17}.5,free" for at in range(50))
    write("seats.csv", ["seat,sinr,note", f"B1,12,{note}", *seats])
    answer = ask("plan", write("s.toml", CELL))
    conclude(answer["status"] == 0, answer["stderr"])
