"""Joined pieces go in the order of their numbers, however they are named to the command."""

from cases.harness.case import CONTROL, conclude, need, write
from cases.harness.tables import GROUP, ask, fit
from cases.marks import case

PIECES, ROWS, OUTAGE = 12, 500, range(4450, 4550)


@case("V41")
def test_pieces_that_the_shell_lists_keep_their_order():
    """A shell expands walk*.txt to 1, 10, 11, 12, 2. An outage from 9 into 10 must stay whole."""
    names = [f"walk{piece + 1}.txt" for piece in range(PIECES)]
    for piece, name in enumerate(names):
        write(name, (int(piece * ROWS + row in OUTAGE) for row in range(ROWS)))

    def read(files):
        model = fit(files, "1-is-lost", "--joined", interval=10)
        if model["status"] == 2:
            return None
        head = "budget = 500\nspread_ms = 900\nvideo.layer_packets = [50]\n"
        plan = ask("plan", write("s.toml", head + GROUP + model["replay_line"]))
        return model["trace"]["longest_outage_ms"], plan["min_budget"]

    right, got = read("walk*.txt"), read(names if CONTROL else sorted(names))
    need(right and right[0] == 1000, f"the quoted glob gives {right}")
    conclude(got in (right, None), f"longest outage and smallest budget {got}, right is {right}")
