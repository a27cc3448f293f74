"""A heading or a rule in a hosts file must not become a host."""

from bugs.harness.case import TMP, write
from bugs.harness.commands import call
from bugs.harness.tables import record, sum_up

OTHERS = ["--stores", "s1,s2,s3", "--towers", "t1,t2", "--collectors", "c1,c2,c3"]
for number, top in enumerate(["# address", "address", "---"]):
    file = write("hosts.txt", [top, "h1", "h2"])
    status = call("init", TMP / f"c{number}", *OTHERS, "--hosts-file", file).returncode
    hosts = len(list(TMP.glob(f"c{number}/keys/host-*")))
    is_right = (status, hosts) == (0, 2) or (status == 2 and not top.startswith("#"))
    record(top, is_right, f"status {status}, {hosts} hosts for 2")
sum_up()
