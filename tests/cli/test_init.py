"""`init`, as a user types it."""

from pathlib import Path

import pytest

from program import Program

SERVERS = ("--stores", "a,b,c", "--towers", "a,b", "--collectors", "a,b,c")


def test_a_thousand_hosts_come_from_a_file(layercast: Program, tmp_path: Path) -> None:
    hosts = tmp_path / "hosts.txt"
    hosts.write_text("".join(f"rack-{number}\r\n" for number in range(1000)))
    cluster = tmp_path / "cluster"
    layercast("init", cluster, *SERVERS, "--hosts-file", hosts, "--port", 9000)

    layout = (cluster / "cluster.toml").read_text()
    assert '{ address = "rack-999", port = 9000 },  # host-1000' in layout
    assert (cluster / "keys/host-1000/private-key.pem").stat().st_mode & 0o777 == 0o600

    assert "already holds" in layercast("init", cluster, *SERVERS, "--hosts", "d", status=2).stderr
    assert (cluster / "cluster.toml").read_text() == layout


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ((), "either --hosts or --hosts-file"),
        (("--hosts", "d:80"), "the address of host-1"),
        (("--hosts", "d", "--port", "65530"), "the port of tower-1"),
        (("--hosts-file", "missing.txt"), "cannot read missing.txt"),
    ],
)
def test_bad_input_is_named_and_writes_nothing(
    layercast: Program, tmp_path: Path, options: tuple[str, ...], cause: str
) -> None:
    assert cause in layercast("init", tmp_path / "cluster", *SERVERS, *options, status=2).stderr
    assert not (tmp_path / "cluster").exists()
