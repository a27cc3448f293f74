"""Release 0.4.0 served metrics with SO_REUSEPORT alone, and its closed connections linger. Members
that start right after it must serve within 15 s.
"""

import socket
import tomllib

from bugs.harness.case import CONTROL, conclude
from bugs.harness.cluster import STORES, Cluster

cluster = Cluster(1)
layout = tomllib.loads((cluster.path / "cluster.toml").read_text())
member = next(nodes for role, nodes in layout.items() if role.startswith("store"))[0]
place = member["address"], member["port"] + 2
with socket.socket() as server:
    server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR if CONTROL else socket.SO_REUSEPORT, 1)
    server.bind(place)
    server.listen()
    with socket.create_connection(place) as reader:
        server.accept()[0].close()
        reader.recv(1)
is_back = cluster.start(*STORES).serves(limit_s=15)
refusals = cluster.log(STORES[0]).count("Address already in use")
conclude(is_back, f"{refusals} starts found a port in use")
