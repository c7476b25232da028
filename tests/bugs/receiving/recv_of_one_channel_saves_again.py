# Expected to fail: it was saved twice
"""`recv --out` ends between saving and collecting, since its log is full. The next one recognises the saved file, or
asks (docs/cli.md), also if it names the channel.

--control: neither names it.
"""

from rig.mail import deliver
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices
    deliver(field, hq, b"pay 100")
    out = net.home / "mail"
    with open("/dev/full", "w") as log:
        spawn(hq.command("recv", "--out", out), stdout=log).wait(60)
    need(hq.inbox() and list(out.glob("[!.]*")), "it did not end between saving and collecting")
    done = hq.cli("recv", "--out", out, *([] if CONTROL else ["--channel", "default"]))
    if len(list(out.glob("[!.]*"))) > 1:
        return f"it was saved twice in one folder, with exit {done.returncode}"


run(test)
