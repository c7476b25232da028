"""Two `recv --exec` at two members import each report over the last. The first one's member is down when its command
ends, so its collect waits. The second gets that report, and is slow. The member is back, and a later report is waiting.

--control: the member is back only after the second command has ended.
"""

import os
from pathlib import Path

from rig.mail import deliver
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until, within

COMMAND = "touch $N.began; until [ -e $N.go ]; do sleep 0.1; done; cat >stock; touch $N.ended"


def test():
    net = Network(offices=2, relays=48, members=3)
    net.ready()
    (first, second, _), sender = net.members, net.offices[1]
    os.chdir(net.home)
    _, later = (deliver(sender, first, body) for body in (b"week 1", b"week 2"))

    def work(name, member):
        spawn(member.command("recv", "--follow", "--exec", f"N={name}; {COMMAND}"))
        until(Path(f"{name}.began").exists, 90, f"the {name} command is not run")

    work("first", first)
    first.kill()
    Path("first.go").touch()
    work("second", second)
    if not CONTROL:
        first.start()
        within(lambda: sender.state(later) == "collected", 10)
    Path("second.go").touch()
    sender.await_state(later, "collected")
    within(Path("second.ended").exists, 5)
    if (stock := Path("stock").read_text()) != "week 2":
        return f"both reports are collected, and the importer is left with {stock}"


run(test)
