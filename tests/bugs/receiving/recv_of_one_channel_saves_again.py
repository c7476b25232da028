"""`recv --out` ends between saving and collecting, since its log is full. The next one recognises the saved file, or
asks (docs/cli.md), also if only one of them names the channel, and a reader of another channel comes between.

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
    for channel, is_first_named, is_moved in ("default", 0, 0), ("pay", 1, 0), ("pay", 0, 1), ("default", 1, 1):
        named, out = [] if CONTROL else ["--channel", channel], net.home / f"mail{is_first_named}{is_moved}"
        first, second = (named, []) if is_first_named else ([], named)
        id = deliver(field, hq, b"pay 100", f"&channel={channel}")
        with open("/dev/full", "w") as log:
            spawn(hq.command("recv", "--out", out, *first), stdout=log).wait(60)
        need(hq.inbox() and (out / id).exists(), "it did not end between saving and collecting")
        other = deliver(field, hq, b"news", "&channel=other")
        need(hq.cli("recv", "--out", out, "--channel", "other").returncode == 0, "the other channel was not read")
        (out / other).unlink()
        if is_moved:
            (out / id).rename(net.home / id)
        done, left = hq.cli("recv", "--out", out, *second), [it.name for it in out.iterdir()]
        if len(list(out.glob("[!.]*"))) + is_moved > 1:
            return f"it was saved twice in one folder, with exit {done.returncode}"
        if is_moved:
            need("was cut off" in done.err and hq.cli("recv", "--discard", id).returncode == 0, "it did not ask")
        elif done.returncode or hq.inbox() or left != [id]:
            return f"it exited {done.returncode}, and left {left}"


run(test)
