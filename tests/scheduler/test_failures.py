"""CI's log ends with what failed."""

import subprocess
from pathlib import Path

FAILURES = Path(__file__).resolve().parents[2] / ".ci" / "failures"
TESTS = r"""
add_test(passes true)
add_test(skips sh -c "echo not here")
set_tests_properties(skips PROPERTIES SKIP_REGULAR_EXPRESSION "not here")
add_test(disabled false)
set_tests_properties(disabled PROPERTIES DISABLED ON)
add_test(talks sh -c [[seq 100000; printf '\033\377<&\nthe cause\n'; false]])
add_test(crashes sh -c "kill -KILL $$")
add_test(missing ./no-such-program)
"""


def test_it_ends_with_the_name_of_each_failed_test(tmp_path: Path) -> None:
    (tmp_path / "CTestTestfile.cmake").write_text(TESTS)
    options = "--output-junit", "some.xml", "--test-output-truncation", "head"
    subprocess.run(["ctest", "--test-dir", tmp_path, *options], capture_output=True)
    command = [FAILURES, tmp_path / "none.xml", tmp_path / "some.xml"]
    lines = subprocess.check_output(command, text=True).splitlines()
    names = [f"Failed test: {name}" for name in ("talks", "crashes", "missing")]
    assert lines[-3:] == names == [line for line in lines if line.startswith("Failed")]
    assert "the cause" in lines and len(lines) < 100
