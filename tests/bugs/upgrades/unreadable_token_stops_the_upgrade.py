"""Reads of one token's file fail when an office of 0.7 is upgraded. It must start, take a backup and restore it. The
other token must work, and the first must keep its draft.

--control: they do not fail.
"""

from rig.mail import draft, items
from rig.network import Network
from rig.program import must, release, spawn
from rig.verdict import CONTROL, run, until

RIGHTS = "--can", "send,read"


def test():
    net = Network(2, 48, program=(old := release("0.7")))
    net.ready()
    office, other = net.offices
    laptop, desk = (office.scoped(name, *RIGHTS, program=old) for name in ("laptop", "desk"))
    written = draft(laptop, [other], "Half a report.")
    must("backup", "--dir", office.dir, "--out", net.home / "old.backup", program=old)
    office.stop()
    file, fault = office.dir / "token-laptop.toml", [] if CONTROL else ["-e", "inject=read:error=EIO"]
    strace = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=read", "-P", file, *fault]
    if spawn([*strace, *office.command("token list")]).wait(120):
        return "the store does not take its tokens in"
    office.launch()
    until(lambda: office.is_dead() or office.serves(), 120, "it neither serves nor exits")
    if office.is_dead():
        return f"the office does not start: {office.last_words()}"
    if (status := desk.call("GET", "/v1/inbox")[0]) != 200:
        return f"the other token gets {status}"
    must("backup", "--dir", office.dir, "--out", net.home / "new.backup")
    for backup in "new.backup", "old.backup":
        office.stop()
        office.data.rename(net.home / f"before-{backup}")
        must("restore", "--dir", office.dir, net.home / backup)
        office.start()
        if [item["id"] for item in items(office.resumed("laptop", *RIGHTS), "drafts")] != [written]:
            return f"the token has lost its draft in {backup}"


run(test)
