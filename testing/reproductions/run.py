"""Runs the reproductions in parallel, and compares their exit codes with expected_failures.toml.

Each script gets its own network, process and mount namespaces, so this needs root.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parents[1]
SCRIPT_TIMEOUT_S = 600
# The shell is process 1: it reaps orphans, and its exit kills what the script has left running.
# /dev/shm is private, because libfaketime names its files there after process ids.
INIT_PROGRAM = (
    'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit; "$@"; exit $((100 + $?))'
)
ISOLATION_COMMAND = [
    *("unshare", "--net", "--pid", "--mount-proc", "--kill-child"),
    *("bash", "-c", INIT_PROGRAM, "bash"),
]
# Distinguishes the script's exit code from that of `unshare`, which also fails with 1.
EXIT_CODE_OFFSET = 100
# Imports `lib` first, so that a syntax error or a missing package exits with 2.
BOOTSTRAP_PROGRAM = """
import os, runpy, sys
del sys.argv[0]
sys.path[0] = os.path.dirname(sys.argv[0])
import lib
runpy.run_path(sys.argv[0], run_name="__main__")
"""


def load_expected_exit_codes() -> dict[str, set[int]]:
    """Returns the exit codes that each script may have."""
    failures = tomllib.loads((SCRIPT_DIRECTORY / "expected_failures.toml").read_text())
    exit_codes = {path.name: {0} for path in sorted(SCRIPT_DIRECTORY.glob("*-*"))}
    known_issues = (PROJECT_DIRECTORY / "docs/known-issues.md").read_text()
    for key, codes in (("always", {1}), ("intermittent", {0, 1})):
        for name in failures[key]:
            if name not in exit_codes:
                sys.exit(f"expected_failures.toml lists {name!r}, which is not a script")
            exit_codes[name] = codes
    for name, codes in exit_codes.items():
        if (f"`{name}`" in known_issues) != (1 in codes):
            sys.exit(f"{name!r} is in only one of expected_failures.toml and known-issues.md")
    return exit_codes


def classify_script(name: str) -> str:
    """Returns the script's value of `--group`."""
    if "limit-collapse" in name or name == "library-invalid-device-list-stalls-bot":
        return "congestion"
    source = (SCRIPT_DIRECTORY / name).read_text()
    return "upgrades" if "VIREO_OLD_BIN_DIR" in source or "get_old_binary" in source else "current"


def sort_longest_first(names: list[str]) -> list[str]:
    """Orders the scripts by durations.toml, so that no long one runs alone at the end."""
    durations_s = tomllib.loads((SCRIPT_DIRECTORY / "durations.toml").read_text())
    return sorted(names, key=lambda name: -durations_s.get(name, 0))


def run_script(name: str, log_path: Path) -> int | None:
    """Returns the script's exit code, or `None` after a timeout."""
    script_path = str(SCRIPT_DIRECTORY / name)
    command = [*ISOLATION_COMMAND, sys.executable, "-c", BOOTSTRAP_PROGRAM, script_path]
    node_log_path = log_path.resolve().with_suffix(".nodes.log")
    node_log_path.unlink(missing_ok=True)
    environment = os.environ | {"PYTHONUNBUFFERED": "1", "VIREO_NODE_LOG_FILE": str(node_log_path)}
    with tempfile.TemporaryDirectory(prefix="") as directory, log_path.open("wb") as log:
        # One script runs a relay as another user.
        os.chmod(directory, 0o755)
        try:
            result = subprocess.run(
                command,
                cwd=PROJECT_DIRECTORY,
                env=environment | {"TMPDIR": directory},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                timeout=SCRIPT_TIMEOUT_S,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return None
    return result.returncode - EXIT_CODE_OFFSET


def check_script(name: str, expected_codes: set[int], log_directory: Path) -> str:
    """Runs one script, prints its result, and returns "ok", "expected failure" or "FAILED"."""
    started_at = time.monotonic()
    exit_code = run_script(name, log_directory / f"{name}.log")
    result, detail = "expected failure" if exit_code else "ok", ""
    if exit_code not in expected_codes:
        actual = "timeout" if exit_code is None else f"exit code {exit_code}"
        result, detail = "FAILED", f": {actual}, expected {sorted(expected_codes)}"
    print(f"{name} ({time.monotonic() - started_at:.0f} s) ... {result}{detail}", flush=True)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the scripts to run; by default all")
    parser.add_argument(
        "--group",
        choices=["current", "upgrades", "congestion"],
        help="only the scripts that start an earlier release, those that need idle cores, or the rest",
    )
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--log-directory", type=Path, default=Path("target/reproductions/logs"))
    arguments = parser.parse_args()
    exit_codes = load_expected_exit_codes()
    if unknown_names := set(arguments.names) - set(exit_codes):
        parser.error(f"unknown scripts: {sorted(unknown_names)}")
    names = sort_longest_first(arguments.names or list(exit_codes))
    if arguments.group:
        names = [name for name in names if classify_script(name) == arguments.group]
    arguments.log_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = [
            executor.submit(check_script, name, exit_codes[name], arguments.log_directory)
            for name in names
        ]
    results = [future.result() for future in futures]
    failed_names = [name for name, result in zip(names, results) if result == "FAILED"]
    for name in failed_names:
        output = (arguments.log_directory / f"{name}.log").read_text(errors="replace")
        print(f"\n----- {name}\n{output[-4000:]}")
    print(f"{results.count('expected failure')} expected failures; failed: {failed_names}")
    print(f"reproductions: {results.count('ok')} passed, {len(failed_names)} failed")
    sys.exit(len(failed_names) > 0)


if __name__ == "__main__":
    main()
