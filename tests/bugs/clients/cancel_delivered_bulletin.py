"""`splitmesh cancel` exits 0, "it will never be delivered", for a bulletin that every office has."""

from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network()
    net.ready()
    sender, other, _ = net.offices
    sent = sender.cli("send", *(["--to", other.name] if CONTROL else ["--to-all"]), "--wait", given=b"Evacuate.")
    need(sent.returncode == 0 and other.inbox(), "not delivered")
    done = sender.cli("cancel", sent.stdout.decode().strip())
    print("exit", done.returncode, done.stdout, done.stderr)
    if done.returncode == 0:
        return "cancel exited 0 though it stopped nothing and every recipient has the bulletin"


run(test)
