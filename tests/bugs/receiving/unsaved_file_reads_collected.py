"""`recv --out` is stopped while it fetches a large file, so that no file appears. The user gives the message up with
`recv --discard`. Its sender must read `rejected`. --control: `recv --out` is not run.
"""

import os
import signal

from rig.halfway import hold_after
from rig.mail import deliver
from rig.network import Network
from rig.office import MIB
from rig.program import must, spawn
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(2, 48)
    (a, b), out = net.offices, net.home / "mail"
    net.ready()
    id = deliver(a, b, os.urandom(25 * MIB))
    if not CONTROL:
        held, end_hold = hold_after(12)
        recv = spawn(b.command("recv", "--out", out), env=held)
        until(lambda: list(out.glob(".splitmesh-*/.splitmesh-*")), 60, "`recv` writes nothing", 0.001)
        b.signal(signal.SIGSTOP)
        recv.terminate()
        end_hold()
        recv.wait()
        b.signal(signal.SIGCONT)
        need(not list(out.glob("[!.]*")), "`recv` was stopped too late")
    must("recv", "--dir", b.dir, "--discard", id)
    until(lambda: a.state(id) in ("collected", "rejected"), 60, "the sender hears nothing")
    if a.state(id) == "collected":
        return "a file that was never saved, and was discarded, reads `collected`"


run(test)
