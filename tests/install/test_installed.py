"""The package works on its own: outside the checkout, for an ordinary user, with no network."""

import json
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

pytestmark = pytest.mark.needs(cores=4, faults=True)

BUILD = Path(os.environ.get("LAYERCAST_BUILD", Path(__file__).resolve().parents[2] / "build"))
NOBODY = 65534


def output(*command: str | Path, cwd: Path | None = None) -> str:
    return subprocess.run(command, cwd=cwd, check=True, stdout=subprocess.PIPE, text=True).stdout


def offline_as_nobody() -> list[str]:
    """The start of a command line whose rest sees only loopback and the system's PATH."""
    if os.geteuid() == 0:
        enter, drop = [], f"setpriv --reuid={NOBODY} --regid={NOBODY} --clear-groups"
    else:
        enter, drop = ["--map-root-user"], f"unshare --map-user={NOBODY}"
    script = f'ip link set lo up && exec {drop} env -i PATH=/usr/bin:/bin "$@"'
    return ["unshare", *enter, "--net", "sh", "-c", script, "sh"]


@pytest.fixture(scope="module")
def home() -> Iterator[Path]:
    """Unlike pytest's own temporary directories, this one is open to other users."""
    with tempfile.TemporaryDirectory(prefix="layercast-installed-") as name:
        os.chmod(name, 0o755)
        yield Path(name)


@pytest.fixture(scope="module")
def package(home: Path) -> Path:
    output("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", home / "cpack")
    return next((home / "cpack").glob("*.deb"))


@pytest.fixture(scope="module")
def prefix(home: Path, package: Path) -> Path:
    output("dpkg", "--extract", package, home / "root")
    return home / "root" / "usr"


def test_the_package_declares_its_libraries_and_starts_no_service(package: Path) -> None:
    depends = output("dpkg-deb", "--field", package, "Depends")
    assert "libssl3" in depends and "libsqlite3-0" in depends
    assert "etcd" not in depends
    assert "./etc/" not in output("dpkg-deb", "--contents", package)


@pytest.mark.skipif(not shutil.which("lintian"), reason="needs the package lintian")
def test_the_package_passes_lintian(package: Path) -> None:
    lintian = subprocess.run(["lintian", "--fail-on", "error,warning", package])
    assert lintian.returncode == 0


def test_the_multicast_example_builds_against_the_installed_library(
    home: Path, prefix: Path
) -> None:
    source, build = prefix / "share/layercast/examples/multicast", home / "multicast"
    output("cmake", "-S", source, "-B", build, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}")
    output("cmake", "--build", build)
    ctest = subprocess.run(["ctest", "--output-on-failure", "--no-tests=error"], cwd=build)
    assert ctest.returncode == 0


def test_the_library_exports_only_its_public_api(prefix: Path) -> None:
    library = next(prefix.glob("lib*/**/liblayercast.so"))
    symbols = output("nm", "--dynamic", "--defined-only", "--demangle", "-j", library).splitlines()
    assert symbols
    for symbol in symbols:
        assert symbol.removeprefix("typeinfo for ").startswith("layercast::api::")


def test_the_installed_copy_rehearses_kestrel_arena(home: Path, prefix: Path) -> None:
    if subprocess.run([*offline_as_nobody(), "true"]).returncode != 0:
        pytest.skip("this machine allows no network namespace")
    work = home / "work"
    work.mkdir()
    work.chmod(0o777)
    scenario = prefix / "share/layercast/examples/kestrel-arena.toml"
    options = "--phones 400 --segments 5 --set spread_ms=750 --out rehearsal --json".split()
    program = prefix / "bin/layercast"
    verdict = json.loads(output(*offline_as_nobody(), program, "run", scenario, *options, cwd=work))
    assert verdict["verdict"] == "kept"
    assert sum(group["present"] for group in verdict["groups"]) == 400 * 5


def test_the_units_commands_start_a_node(home: Path, prefix: Path) -> None:
    """This test stands in for systemd: it copies the credentials, and fills in the specifiers."""
    program, cluster = prefix / "bin/layercast", home / "cluster"
    here = f"127.76.{os.getpid() // 256 % 256}.{os.getpid() % 250 + 1}"
    counts = {"stores": 3, "towers": 2, "collectors": 3}
    places = [f"--{role}={','.join(count * [here])}" for role, count in counts.items()]
    output(program, "init", cluster, *places, "--host-count=1")

    unit = (prefix / "lib/systemd/system/layercast@.service").read_text()
    specifiers = {"%i": "host-1", "%t": home, "%S": home, "%d": home / "credentials"}
    for word, meaning in (specifiers | {"/etc/layercast": cluster}).items():
        unit = unit.replace(word, str(meaning))
    (home / "credentials").mkdir()
    for name, source in re.findall("^LoadCredential=(.*):(.*)", unit, re.MULTILINE):
        shutil.copy(source, home / "credentials" / name)
    *before, start = map(str.split, re.findall("^ExecStart(?:Pre)?=(.*)", unit, re.MULTILINE))
    for command in before:
        output(*command)
    with subprocess.Popen(start, executable=program, stderr=subprocess.PIPE, text=True) as node:
        started = node.stderr and any(line.endswith("started\n") for line in node.stderr)
        node.terminate()
    assert started and node.returncode == 0


def test_the_manual_page_has_the_commands_and_their_options(prefix: Path) -> None:
    manual = output(
        "env", "LC_ALL=C", "man", "--local-file", prefix / "share/man/man1/layercast.1.gz"
    )
    for words in ("layercast init [OPTIONS] DIR", "--hosts-file", "layercast run", "EXIT STATUS"):
        assert words in manual


@pytest.mark.parametrize(
    ("line", "choices"),
    [("in", ["init"]), ("init --hos", ["--hosts", "--hosts-file", "--host-count"])],
)
def test_bash_completes(prefix: Path, line: str, choices: list[str]) -> None:
    script = f"""
        source {prefix}/share/bash-completion/completions/layercast
        COMP_WORDS=(layercast {line})
        COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
        _layercast {prefix}/bin/layercast "${{COMP_WORDS[-1]}}"
        echo "${{COMPREPLY[@]}}"
    """
    assert output("bash", "-c", script).split() == choices
