"""With `shed_peaks` on traces, a larger budget must not deliver a tenth less."""

import base64
import zlib

from bugs.harness.case import conclude, write
from bugs.harness.claims import layercast

WALKS = """
eNrtmktWwzAMRbfCCji5zNlVBiyfDpoSO/7I+qRpsUfQU8uyPk/PUtdl+Vx/1u/FtECxRy4UNAcsXjrlpzMikOE9/pYccyV3
kZyqlbOHTwsZH4tQUvmsO9SOEZ9u1ZNnZoJ6T81q5+SpowcQYVQSjRfMrtMQ8po3JMZelIIM0ak8wobpqT1ueN9Sm4yEfP/o
76J+DF2iFESEJwJIjVG8Yc3RxDgIB8m00rVujjPYbVUvTEGcSEUrhq5OZBcQJi1t+8s+kpnNmjl+mSctGQWk0SVTD3uc7gR/
fx25flvXj5XspS6urORqRJKPonTquCJ6ctNDW/q+PKjg5dYS6Qnjq9DxYBQxJ1vtGrIzTbeu0yxGVfkos++55DO5E4MYnCHH
Ef6C9bY2BEzgg1F7zyOyp/A9HyQh5pCl/bvsnmlZCm57qcC0S1mOfr4jDUbatxKI6J2zaVL4WrM9tOcCt8qOQw9+rrmyOGMI
VabN5CRzLl/avAUsDm4KbvycWurmCvcnb+biC0QQL6M9A1zQ8NATACGBIf7G2MRVOQwT5v87o4l0+qTrT0jb20v9K3upj9SN
fdcCZS9sa37aevpx0VPrTQqmbGlvyqPZ1B2OUe4sJf+AIY1h6fe3GfR/UalKHwrbmA/Ab2SE5z5q7e/m/MdzctLoxItsWjAu
qN0i8NN+k+/vJB7Bh9Tu9WY5I4aPHwuofoXcCbai792eUPnwdOdtRYwnm1K1WZSppsaAZPolq7RarBNMSKpTLpl3Rqd3vjY9
QJAoE700YAxailRHHWVUfmrN+GXRW//6xJ8+TnnEqJ1j5GNxDSPukAM76Bs9Skw04SClpfMo27SH4CWbAz640eV3gZldVL5d
PsTytby8Kv8Xb0tQ/w==
"""
for walk in zlib.decompress(base64.b64decode(WALKS)).decode().split():
    name, flags = walk.split("=")
    write(name, [flags])
scenario = write(
    "s.toml",
    """budget = 600
segments = 30
shed_peaks = true
packet_bytes = 100
[video]
layer_kbps = [12, 22]
variation = 0.5
[[group]]
name="g0"
phones=1000
target_layer=1
trace={ file = "t0*.txt", format = "1-is-lost", interval_ms = 10 }
[[group]]
name="g1"
phones=1000
target_layer=1
trace={ file = "t1*.txt", format = "1-is-lost", interval_ms = 10 }
""",
)
less, more = (layercast("simulate", scenario, f"budget={n}")["mean_kbps"] for n in (42, 44))
conclude(more > 0.95 * less, f"42 slots deliver {less:.1f} kbit/s, and 44 {more:.1f}")
