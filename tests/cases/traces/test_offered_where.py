"""What a refusal offers is enough to have the file read."""

from cases.harness.case import CONTROL, conclude, write
from cases.harness.runs import Command
from cases.marks import case


@case("V313")
def test_the_offer_for_a_loss_of_minus_one_is_enough():
    """The step of the changelog must let plainly headed counts be read."""
    lost = [0] * 20 + [0 if CONTROL else -1] + [row * 7 % 20 for row in range(400)]
    file = write("counts.csv", "sent,lost\n" + "".join(f"100,{count}\n" for count in lost))
    step = [] if CONTROL else ["--where", "lost=!none"]
    fit = Command("fit", file, "--format=counts", "--interval-ms=1000", "--even-rows", *step)
    conclude(fit.finish().status == 0, fit.json.get("error", "it is read"))
