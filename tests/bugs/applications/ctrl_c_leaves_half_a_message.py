"""docs/applications.md: "Give the command a time limit of its own", and "If `recv` ends, its command is killed with all
that it has started".

The command is a filter, and an importer under `timeout`. Ctrl-C signals the group of `recv`. That ends the filter,
but not the importer, which sees its input end before the guard has stopped it. --control: only `recv` is signalled.
"""

import os
import sys
from pathlib import Path
from signal import SIGINT

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until, within

FILTER = """
import os, signal, time
signal.signal(signal.SIGINT, signal.SIG_DFL)
while rows := os.read(0, 60):
    os.write(1, rows)
    time.sleep(1)
"""
IMPORTER = """
import os
with open("draft", "wb", 0) as draft:
    while rows := os.read(0, 4096):
        draft.write(rows)
os.rename("draft", "imported")
"""


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), body, draft, imported = net.offices, b"a,row\n" * 1000, Path("draft"), Path("imported")
    Path("filter.py").write_text(FILTER)
    Path("importer.py").write_text(IMPORTER)
    command = f"{sys.executable} filter.py | tr , ';' | timeout 300 {sys.executable} importer.py"
    for number in range(20):
        field.send(hq, body, f"&channel=forms{number}")
        recv = hq.command("recv", "--channel", f"forms{number}", "--follow", "--exec", command)
        recv = spawn(["env", "--default-signal=INT", *recv], start_new_session=True)
        until(draft.exists, 60, "the command does not run")
        (os.kill if CONTROL else os.killpg)(recv.pid, SIGINT)
        recv.wait(60)
        if within(imported.exists, 0.5):
            return f"at try {number + 1}, the importer took part of a message for all of it"
        draft.unlink()


run(test)
