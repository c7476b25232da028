"""The program is upgraded, and the office of 0.5 has yet to restart. `send` must hand nothing over, exit 3, and name
the version as a cause. --control: the office has restarted, and takes it.
"""

from rig.network import Network
from rig.program import release
from rig.verdict import CONTROL, run


def test():
    a, b = Network(2, 48, program=release("0.5")).offices
    if CONTROL:
        a.restart()
    sent = a.cli("send", "--to", b.name, given=b"note", show=True)
    taken = len(a.json("GET", "/v1/messages")["messages"])
    if (sent.returncode, taken) != ((0, 1) if CONTROL else (3, 0)) or not (CONTROL or "version" in sent.err):
        return f"`send` exits {sent.returncode} ({sent.err}), and the office has {taken} messages"


run(test)
