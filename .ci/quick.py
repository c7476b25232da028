#!/usr/bin/env python3
"""Chooses the tests for a change, by the table in `subjects`. `.ci/run quick` calls it."""

import argparse
import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPO = Path(__file__).resolve().parent.parent
# Any change to the program can cut off the nodes of an earlier release.
ALWAYS = ["upgrades/versions_share_a_network.py", "upgrades/rosters_of_today_open_in_07.py"]
PROGRAMS_AT_ONCE = 3


def output(*command: str) -> list[str]:
    return subprocess.check_output(command, cwd=REPO, text=True).splitlines()


def table() -> list[tuple[str, list[str]]]:
    rows = [line.partition("#")[0].split() for line in (REPO / ".ci/subjects").read_text().splitlines()]
    return [(row[0], row[1:]) for row in rows if row]


def subject_of(path: str) -> str | None:
    """The subject that a test's own file belongs to."""
    patterns = r"tests/bugs/(\w+)/", r"tests/(?:commands|browser)/(\w+)", r"crates/\w+/tests/\w+/(\w+)"
    return next((match[1] for pattern in patterns if (match := re.match(pattern, path))), None)


def check_table() -> None:
    paths = output("git", "ls-files")
    known = set(map(subject_of, paths))
    for prefix, subjects in table():
        if not any(path.startswith(prefix) for path in paths):
            sys.exit(f".ci/subjects: no path begins with {prefix}")
        if unknown := set(subjects) - known:
            sys.exit(f".ci/subjects: no test has the subject {min(unknown)}")


class Change:
    """All that differs from where the branch left `base`, committed or not."""

    def __init__(self, base: str) -> None:
        self.paths = output("git", "diff", "--name-only", "--no-renames", "--merge-base", base, "--")
        self.paths += output("git", "ls-files", "--others", "--exclude-standard")
        self.subjects = {it for prefix, subjects in table() if self.touches(prefix) for it in subjects}
        # A changed script runs by itself, and does not bring its whole folder.
        self.subjects |= {it for path in self.paths if not path.startswith("tests/bugs/") and (it := subject_of(path))}

    def touches(self, prefix: str) -> bool:
        return any(path.startswith(prefix) for path in self.paths)

    def own_scripts(self) -> list[str]:
        found = (re.fullmatch(r"tests/bugs/((?!rig/|by_hand/)\w+/\w+\.py)", path) for path in self.paths)
        return ALWAYS + [match[1] for match in found if match and (REPO / match[0]).exists()]

    def other_scripts(self) -> list[str]:
        paths = (path for it in self.subjects for path in REPO.glob(f"tests/bugs/{it}/*.py"))
        short = (f"{path.parent.name}/{path.name}" for path in paths if "# Takes minutes.\n" not in path.read_text())
        return sorted(set(short) - set(self.own_scripts()))

    def browser_tests(self) -> list[str]:
        return [path for it in sorted(self.subjects) if (REPO / (path := f"tests/browser/{it}.test.js")).exists()]


@dataclass
class TestProgram:
    executable: str
    crate: Path
    source: Path

    def tests_for(self, change: Change) -> list[str]:
        listed = subprocess.check_output([self.executable, "--list", "--format=terse"], text=True)
        tests = re.findall(r"(?m)^(.+): test$", listed)
        is_unit = self.source.is_relative_to(self.crate / "src")
        # The command's tests and the simulator's take minutes, so they go by subject alone.
        is_own = is_unit or self.source.parent.name not in ("commands", "sim")
        home = self.crate / "src" if self.crate == REPO else self.crate
        if is_own and change.touches(f"{home.relative_to(REPO)}/"):
            return tests
        return [] if is_unit else [test for test in tests if test.partition("::")[0] in change.subjects]

    def passes(self, change: Change) -> bool:
        if not (tests := self.tests_for(change)):
            return True
        command = [self.executable, "--quiet", "--exact", *tests]
        done = subprocess.run(command, cwd=self.crate, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
        print(f"{self.source.relative_to(REPO)}:{done.stdout.decode(errors='replace')}", flush=True)
        if done.returncode:
            print(f"error: test failed in {self.source.relative_to(REPO)}, with status {done.returncode}", flush=True)
        return done.returncode == 0


def run_rust_tests(change: Change) -> bool:
    """`cargo test -p` would build its crates again with other features, so this runs the workspace's own programs."""
    built = map(json.loads, output("cargo", "test", "--locked", "--no-run", "--quiet", "--message-format=json"))
    programs = [
        TestProgram(it["executable"], Path(it["manifest_path"]).parent, Path(it["target"]["src_path"]))
        for it in built
        if it.get("executable") and it["profile"]["test"]
    ]
    with ThreadPoolExecutor(PROGRAMS_AT_ONCE) as pool:
        verdicts = list(pool.map(lambda program: program.passes(change), programs))
    return all(verdicts)


def main() -> None:
    listings = {
        "subjects": lambda change: " ".join(sorted(change.subjects)),
        "own-scripts": lambda change: "|".join(change.own_scripts()),
        "other-scripts": lambda change: "|".join(change.other_scripts()),
        "browser-tests": lambda change: "\n".join(change.browser_tests()),
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["check-table", "run-rust-tests", *listings])
    parser.add_argument("base", nargs="?", default="main")
    args = parser.parse_args()
    if args.what == "check-table":
        check_table()
    elif args.what == "run-rust-tests":
        sys.exit(not run_rust_tests(Change(args.base)))
    else:
        print(listings[args.what](Change(args.base)), end="")


if __name__ == "__main__":
    main()
