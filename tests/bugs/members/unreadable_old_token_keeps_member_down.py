"""An office with a scoped token has grown, so its tokens are in its store. Reads of the file that 0.7 left of it fail.
The first member must still start. --control: they do not fail.
"""

from rig.group import Group
from rig.program import spawn
from rig.verdict import CONTROL, run, until


def test():
    net = Group(members=1)
    hub, _ = net.offices
    net.ready()
    hub.scoped("kobo", "--can", "send")
    net.add()
    net.healthy(spare=0)
    hub.stop()
    (hub.dir / "token-kobo.toml").write_text("can = []\n")
    fault = [] if CONTROL else ["-e", "inject=read:error=EIO"]
    strace = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=read", "-P", hub.dir / "token-kobo.toml"]
    with hub.log.open("ab") as log:
        process = spawn([*strace, *fault, *hub.command("office")], stderr=log)
    until(lambda: process.poll() is not None or hub.serves(), 120, "it neither serves nor exits")
    if process.poll() is not None:
        return f"the first member does not start: {hub.last_words()}"


run(test)
