"""A `member add` that is killed at once leaves an empty folder. Its repeat must work. --control: there is no folder."""

from rig.group import Group
from rig.verdict import CONTROL, run


def test():
    net = Group()
    net.healthy()
    out = net.home / "new"
    CONTROL or out.mkdir(0o700)
    done = net.members[0].cli("member add", "--address", "127.0.0.1:8001", "--api", "127.0.0.1:8000", "--out", out)
    if done.returncode:
        return f"an empty folder stops `member add`: {done.err}"


run(test)
