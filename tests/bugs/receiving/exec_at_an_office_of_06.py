"""The program has been replaced, and its office of 0.6 has not been restarted yet. `recv --exec` handles a message.

--control: the office is of this version.
"""

from rig.mail import deliver
from rig.network import Network
from rig.program import PROGRAM, cli, release
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48, program=PROGRAM if CONTROL else release("0.6"))
    net.ready()
    (field, hq), log = net.offices, net.home / "handled"
    deliver(field, hq, b"order\n")
    said = cli("recv", "--dir", hq.dir, "--exec", f"cat >>{log}").err
    if hq.inbox():
        return f"the command has run: {log.exists()}, and its message stays in the inbox: {said}"


run(test)
