"""A key that is in force is used for a name that no office has. `send --wait` exits 0, and nothing is sent."""

from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    a, b, c = Network(3, 48).offices
    b.greet(a)
    need(a.cli("send", "--to", b, "--key", "k", "--wait", given=b"x").returncode == 0, "not sent")
    done = a.cli("send", "--to", c if CONTROL else "ofice-3", "--key", "k", "--wait", given=b"x", show=True)
    if done.returncode == 0:
        return f"`send --to ofice-3 --wait` exits 0 with {done.out}, which went to {a.message(done.out)['to']}"


run(test)
