"""The refusal of a narrow counter's long outage must name the keys that are lacking."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, lost_of, record, sum_up

file = write("t.csv", [str(at % 4096) for at in range(9000) if not 1900 <= at < 4200])
control(fit(file, "received-seq", "--wrap-bits=12", "--sent=9000"), lost_of, (2300, 9000))
error = fit(file, "received-seq", "--sent=9000")["error"]
record("without a width", "wrap_bits = 12" in error, error)
error = fit(file, "received-seq", "--wrap-bits=12")["error"]
record("with one", "`sent`" in error and "wrap_bits" not in error, error)
sum_up()
