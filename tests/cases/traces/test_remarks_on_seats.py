"""A remark above seats."""

from cases.harness.case import CONTROL, conclude, write
from cases.harness.tables import GROUP, ask
from cases.marks import case

CELL = f"""budget = 200
mode = [{{ name = "b", packet_bytes = 1000, sinr_db = 2 }}]
video.layer_kbps = [300]
{GROUP}sinr_db = {{ file = "seats.csv", column = "sinr" }}
fading = false
"""


@case("V265")
def test_a_remark_that_says_db_is_believed():
    remark = f"# SINR in dB, {'cubic' if CONTROL else 'linear'} interpolation between the points"
    write("seats.csv", [remark, "seat,sinr", *(f"A{at},{10 + at % 17}.5" for at in range(50))])
    answer = ask("plan", write("s.toml", CELL))
    conclude(answer["status"] == 0, answer["stderr"])
