"""The program under test, and the earlier releases."""

import json
import os
import subprocess
from contextlib import suppress
from pathlib import Path

from .verdict import need, say

PROGRAM = str(Path(os.environ["SPLITMESH_BIN"], "splitmesh"))
# Earlier releases have no `--unlocked`.
os.environ["SPLITMESH_UNLOCKED"] = "1"


def release(version):
    """The program of an earlier release, such as "0.3", which the runner has built."""
    return str(Path(os.environ["SPLITMESH_RELEASES"], version, "splitmesh"))


def cli(*args, given=b"", program=PROGRAM, prefix=(), timeout=120, show=False, names_network=True, **env):
    """The result also has its output as text, in `out` and `err`. A folder's first roster gets its `--network`."""
    if names_network and program == PROGRAM and is_first_roster(args):
        shown = cli("roster", "show", args[4], "--json", **env)
        args += ("--network", json.loads(shown.out)["network"]) if shown.returncode == 0 else ()
    command = [*prefix, program, *map(str, args)]
    done = subprocess.run(command, input=given, capture_output=True, timeout=timeout, env=os.environ | env)
    done.out, done.err = (output.decode(errors="replace").strip() for output in (done.stdout, done.stderr))
    if show:
        output = " | ".join(done.out.splitlines() + done.err.splitlines())
        say("$ splitmesh", *(str(arg)[:20] for arg in args), f"-> exit {done.returncode}:", output)
    return done


def is_first_roster(args):
    return (
        args[:3] == ("roster", "update", "--dir") and "--network" not in args and not Path(args[3], "roster").exists()
    )


def must(*args, **options):
    """The output of a command that has to succeed."""
    done = cli(*args, **options)
    need(done.returncode == 0, f"{args} exited {done.returncode}: {done.out} {done.err}")
    return done.out


def spawn(command, **options):
    return subprocess.Popen(list(map(str, command)), **options)


def family(pid):
    """The process and all its descendants, parents first."""
    children = []
    with suppress(OSError):
        children = [int(it) for file in Path(f"/proc/{pid}/task").glob("*/children") for it in file.read_text().split()]
    return [pid, *(it for child in children for it in family(child))]
