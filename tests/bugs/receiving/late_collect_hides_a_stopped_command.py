"""Two `recv --exec` at two members save each message under its id, which is safe to repeat. The first one's member is
down when its command ends, so its collect waits. The second gets the message, and is restarted halfway, so it kills its
command. The member is back before that lease has ended.

--control: the member is back only after the next try.
"""

import os
from pathlib import Path

from rig.mail import deliver
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until, within

BODY = b"first half, second half"
COMMAND = (
    '{ dd bs=1 count=11 status=none; touch $N.began; until [ -e $N.go ]; do sleep 0.1; done; cat; } >"$SPLITMESH_ID"'
)


def test():
    net = Network(offices=2, relays=48, members=3)
    net.ready()
    (first, second, _), sender = net.members, net.offices[1]
    os.chdir(net.home)
    id = deliver(sender, first, BODY)

    def is_whole():
        return Path(id).read_bytes() == BODY

    def work(name, member):
        return spawn(member.command("recv", "--follow", "--exec", f"N={name}; {COMMAND}"))

    work("first", first)
    until(Path("first.began").exists, 90, "the first command is not run")
    first.kill()
    Path("first.go").touch()
    until(is_whole, 30, "the first command did not end")
    recv = work("second", second)
    until(Path("second.began").exists, 90, "the second command is not run")
    recv.terminate()
    if not CONTROL:
        first.start()
        within(lambda: sender.state(id) == "collected", 20)
    Path("third.go").touch()
    work("third", second)
    sender.await_state(id, "collected")
    if not within(is_whole, 12):
        return f"the message is collected, and its file has {Path(id).read_bytes()}"


run(test)
