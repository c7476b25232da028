"""An office is restored from a backup that lacks a message's ledger. By its own export the audit cannot tell. With its
recipient's there is evidence, and the audit must fail.

--control: the backup is made after the message, so nothing is lost, and the audit must not fail.
"""

import shutil

from rig.audit import audit
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    a, b = Network(offices=2, relays=48).offices
    b.greet(a)
    a.cli("roster export", "roster")
    if not CONTROL:
        must("backup", "--dir", a.dir, "--out", "backup")
    a.await_state(a.send(b, b"secret"), "delivered")
    if CONTROL:
        must("backup", "--dir", a.dir, "--out", "backup")
    a.stop()
    shutil.rmtree(a.data)
    must("restore", "--dir", a.dir, "backup")
    a.start()
    a.ready()
    until(lambda: a.get("/v1/audit/coverage")["whole_from"], 30, "the restore is not dated")
    for office in (a, b):
        must("audit", "export", "--dir", office.dir, "--out", office.name)
    verdicts = [audit(*exports)["verdict"] for exports in ([a.name], [a.name, b.name])]
    if verdicts != ["cannot_tell", "cannot_tell" if CONTROL else "fails"]:
        return f"alone and with its recipient's export, the verdicts are {verdicts}"


run(test)
