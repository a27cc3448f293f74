"""`init`, as a user types it."""

import contextlib
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import init_on_loopback
from program import Program, write_scenario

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


def test_add_hosts_changes_no_key_and_nothing_if_it_is_refused(
    layercast: Program, tmp_path: Path
) -> None:
    cluster = tmp_path / "cluster"
    init_on_loopback(layercast, cluster)

    def files() -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in cluster.rglob("*") if file.is_file()}

    def refuses(count: int, cause: str) -> None:
        before = files()
        assert cause in layercast("add-hosts", cluster, "--count", count, status=2).stderr
        assert files() == before

    keys = files()
    del keys[cluster / "cluster.toml"]
    assert "Added host-3 to host-4" in layercast("add-hosts", cluster, "--count", 2).stdout
    assert "Added host-5 " in layercast("add-hosts", cluster, "--count", 1).stdout
    assert keys.items() < files().items()
    refuses(0, "at least 1")
    refuses(19_996, "room for 19995 more")
    own = cluster / "keys/authority/private-key.pem"
    own.write_bytes(keys[cluster / "keys/host-1/private-key.pem"])
    refuses(1, "is not the key of")
    own.unlink()
    refuses(1, "needs new keys once")
    layercast("add-hosts", tmp_path / "none", "--count", 1, status=2)
    assert not (tmp_path / "none").exists()


def serve_as(cluster: Path, name: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    keys = cluster / "keys" / name
    context.load_cert_chain(keys / "certificate.pem", keys / "private-key.pem")
    return context


def test_a_strict_client_accepts_the_certificates(layercast: Program, tmp_path: Path) -> None:
    here = init_on_loopback(layercast, tmp_path / "cluster")
    strict = ssl.create_default_context(cafile=tmp_path / "cluster/authority.pem")
    strict.verify_flags |= ssl.VERIFY_X509_STRICT
    near, far = socket.socketpair()
    with ThreadPoolExecutor() as pool:
        server = pool.submit(serve_as(tmp_path / "cluster", "store-1").wrap_socket, far, True)
        with strict.wrap_socket(near, server_hostname=here) as client, server.result():
            assert client.getpeercert()


@pytest.mark.needs(clock=True)
@pytest.mark.parametrize("protocols", [[], ["layercast/99.0.0"], ["layercast/{printed}"]])
def test_a_node_of_another_version_is_named(
    layercast: Program, tmp_path: Path, protocols: list[str]
) -> None:
    cluster = tmp_path / "cluster"
    here = init_on_loopback(layercast, cluster)
    other = serve_as(cluster, "store-1")
    # Q303. A program with other formats can print the same version.
    printed = layercast("--version").stdout.split()[1]
    other.set_alpn_protocols([name.format(printed=printed) for name in protocols])
    words = ("run", write_scenario(tmp_path), "--cluster", cluster, "--out", tmp_path / "run")
    with socket.create_server((here, 7400)) as listener, layercast.start(*words) as run:
        listener.settimeout(0.1)
        while run.poll() is None:
            with contextlib.suppress(OSError), other.wrap_socket(listener.accept()[0], True):
                pass
        told = run.communicate()[1]
    assert run.returncode == 4
    assert "store-1 runs another version" in told.splitlines()[-1]
