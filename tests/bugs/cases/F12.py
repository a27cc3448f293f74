"""A hosts file has one address a line. Any other file must give its two hosts, or be refused."""

import subprocess

from bugs.harness.case import PROGRAM, TMP
from bugs.harness.tables import record, sum_up

OTHERS = ["--stores", "s1,s2,s3", "--towers", "t1,t2", "--collectors", "c1,c2,c3"]
for number, (name, text, may_refuse) in enumerate(
    [
        ("one a line, with a comment and CRLF", "# rack 1\r\nh1\r\nh2\r\n", False),
        ("an address and its name", "192.0.2.5 node5\n192.0.2.6 node6\n", True),
        ("two columns under headings", "name,address\nnode5,192.0.2.5\nnode6,192.0.2.6\n", True),
        ("a title", "Arena hosts\nh1\nh2\n", True),
        ("a remark after an address", "h1 spare\nh2\n", True),
        ("a comment, and CR alone", "h1\r# rack 2\rh2\r", True),
    ]
):
    (TMP / "hosts.txt").write_bytes(text.encode())
    status = subprocess.run(
        [PROGRAM, "init", f"c{number}", *OTHERS, "--hosts-file", "hosts.txt"],
        capture_output=True,
        timeout=60,
    ).returncode
    hosts = len(list(TMP.glob(f"c{number}/keys/host-*")))
    record(
        name,
        may_refuse if status == 2 else (status, hosts) == (0, 2),
        f"status {status}, {hosts} hosts for 2",
    )
sum_up()
