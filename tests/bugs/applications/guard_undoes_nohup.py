"""`nohup splitmesh recv --exec CMD &` is at work when its terminal closes, and the shell hangs up that job. The command
must go on, as `recv` does, and get its message once. --control: nothing hangs up.
"""

import os
from pathlib import Path
from signal import SIGHUP

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until

COMMAND = "cat >>imported; touch began; until [ -e go ]; do sleep 0.1; done"


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices
    field.send(hq, b"pay 100\n")
    recv = spawn(["nohup", *hq.command("recv", "--wait", "--exec", COMMAND)], start_new_session=True)
    until(Path("began").exists, 60, "the command does not run")
    if not CONTROL:
        os.killpg(recv.pid, SIGHUP)
    Path("go").touch()
    need(recv.wait(60) == 0, "`recv` has failed")
    if (imported := Path("imported").read_text()) != "pay 100\n":
        return f"a hang-up has ended the command under `nohup`, so it has imported {imported!r}"


run(test)
