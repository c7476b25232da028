"""One root signs two different charters of one version, with no --supersede, if the first command is still at its
question. Control: the first is answered before the second starts.
"""

import os
import pty
import select
import subprocess
import time
from pathlib import Path

from rig.deployment import Deployment
from rig.program import PROGRAM
from rig.verdict import CONTROL, need, run


def ask(file):
    ours, theirs = pty.openpty()
    p = subprocess.Popen(
        [PROGRAM, "network", "sign", file, "--dir", "root"], stdin=theirs, stdout=theirs, stderr=theirs
    )
    seen, end = b"", time.monotonic() + 8
    while b"Sign it?" not in seen and p.poll() is None and time.monotonic() < end:
        if select.select([ours], [], [], 0.2)[0]:
            seen += os.read(ours, 4096)
    return p, ours


def answer(p, tty):
    os.write(tty, b"y\n")
    return p.wait(20)


def test():
    net = Deployment()
    net.found()
    for f in ("a.roster", "b.roster"):
        net.cli("roster", "export", "--dir", "delegate", f)
    net.cli("network", "same-owner", "a.roster", "north", "south")
    net.cli("network", "set-policy", "b.roster", "--spies", 3, "--jammers", 1)
    a = ask("a.roster")
    codes = [answer(*a)] if CONTROL else []
    b = ask("b.roster")
    codes += [] if CONTROL else [answer(*a)]
    codes.append(answer(*b))
    print(
        "exit codes:",
        codes,
        "; the root's journal:",
        [line[:12] for line in Path("root/signed").read_text().splitlines()],
    )
    need(codes[0] == 0, "the first was not signed")
    if codes == [0, 0]:
        net.cli("roster", "update", "--dir", "north", "a.roster", show=True)
        net.cli("roster", "update", "--dir", "south", "b.roster", show=True)
        net.cli("roster", "update", "--dir", "north", "south", show=True, must=False)
        return "one root signed two charters as version 2"


run(test)
