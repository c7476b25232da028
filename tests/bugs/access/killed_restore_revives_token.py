"""A `restore` at a lone member is killed before its end, and the machine starts the office again, as systemd does
after a power cut. It serves the backup as a member, with the tokens that have since been revoked. --control: the
restore ends.
"""

from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2, members=3)
    hub, other = net.offices
    for member in (3, 2):
        must("member", "remove", member, "--dir", hub.dir)
    other.ready()
    id = other.send(hub, b"for the staff alone")
    until(lambda: other.state(id) == "delivered", 30, "no mail")
    stolen = hub.scoped("stolen", "--can", "read")
    must("backup", "--dir", hub.dir, "--out", net.home / "backup")
    must("token", "revoke", "--dir", hub.dir, "stolen")
    hub.stop()
    (hub.data).rename(hub.dir / "data.old")
    # The backup's database is whole by then, and the folder is still a member's.
    killer = "strace", "-f", "-P", hub.dir / "member.toml", "-e", "inject=/^unlink:error=EIO:signal=KILL"
    restored = cli("restore", "--dir", hub.dir, net.home / "backup", prefix=() if CONTROL else killer)
    need(restored.returncode == (0 if CONTROL else -9), f"the restore exited {restored.returncode}")
    process = hub.launch()
    within(lambda: process.poll() is not None or hub.serves(), 20)
    if (got := stolen.call("GET", f"/v1/inbox/{id}"))[0] == 200:
        return f"a revoked token reads mail again: {got[1]!r}"


run(test)
