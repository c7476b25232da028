"""A `splitmesh folder` of 0.6 outlasts its office's upgrade, as it does any restart. One of 0.7 is started on the same
folder, and must be refused. Then 100 files are dropped, which must go oldest first.

--control: the first is of 0.7 too.
"""

import os
import time

from rig.network import Network
from rig.program import PROGRAM, release, spawn
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(2, 48)
    (a, b), drop = net.offices, net.home / "drop"
    b.greet(a)
    spawn([PROGRAM if CONTROL else release("0.6"), *a.command("folder", drop)[1:]])
    until((drop / ".arriving").exists, 30, "the first does not start")
    time.sleep(1)
    second = spawn(a.command("folder", drop))
    within(second.poll, 2)
    (files := drop / "files").mkdir()
    for number in range(100):
        (files / f"{number:03}").write_bytes(os.urandom(1 << 20 if number % 10 == 0 else 10))
        os.utime(files / f"{number:03}", (number, number))
    files.rename(drop / "out" / b.name)
    until(lambda: len(b.inbox()) >= 100, 120, "the files do not arrive")
    names = [entry["filename"] for entry in b.inbox()]
    if names != sorted(names):
        return f"both run, and {sum(map(str.__gt__, names, names[1:]))} of {len(names)} files arrive out of order"


run(test)
