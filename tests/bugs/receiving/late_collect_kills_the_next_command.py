"""Two `recv --exec` at two members save each message under its id, which is safe to repeat. The first one's member is
down when its command ends, so its collect waits. The second gets the message, and is halfway when that member is back.

--control: the member is back only after the second command has ended.
"""

import os
from pathlib import Path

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
    sender.await_state(id := sender.send(first, BODY), "delivered")

    def is_whole():
        return Path(id).read_bytes() == BODY

    def work(name, member):
        with open(f"{name}.err", "w") as log:
            spawn(member.command("recv", "--follow", "--exec", f"N={name}; {COMMAND}"), stderr=log)
        until(Path(f"{name}.began").exists, 90, f"the {name} command is not run")

    work("first", first)
    first.kill()
    Path("first.go").touch()
    until(is_whole, 30, "the first command did not end")
    work("second", second)
    if not CONTROL:
        first.start()
        # That of `recv` names its claim, and so does nothing. Another program's need not.
        second.collect(id)
        sender.await_state(id, "collected")
    within(Path("second.err").read_text, 6)
    Path("second.go").touch()
    sender.await_state(id, "collected")
    if not within(is_whole, 15):
        return f"the message is collected, and its file has {Path(id).read_bytes()}: {Path('second.err').read_text()}"


run(test)
