"""Two of three members are killed and started again at once, as a service manager does. They must not take the third,
which has the ended incarnation, for a second copy of the office. A mailbox would have it linger in an ordinary stop.
--control: there is none.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = stopped_network(3, members=3)
    (first, survivor, third), (_, *peers) = net.members, net.offices
    for member in [] if CONTROL else net.members:
        member.configure(f'mailbox = "{peers[1]}"')
    net.start()
    ids = [peer.send(first, b"hello") for peer in peers]
    until(lambda: len(first.inbox()) == len(ids), 60, "the mail did not arrive")
    need(first.collect(*ids) == 204, "no collect")  # The office may now owe its mailbox a receipt.
    time.sleep(1)
    starts = survivor.said("office started")
    survivor.signal(SIGSTOP)  # So that it does not miss the others, however slow the machine is.
    for member in first, third:
        member.kill()
        polls = member.said("Polling")
        member.lose_memory()
        member.launch()
        until(lambda member=member, polls=polls: member.said("Polling") > polls, 60, "no start", 0.01)
    survivor.signal(SIGCONT)

    def stands_down():
        return any(b"standing_down" in it.call("POST", f"/v1/messages?to={peers[0]}", b"x")[1] for it in (first, third))

    until(lambda: stands_down() or survivor.said("office started") > starts, 60, "the third did not restart", 0.2)
    if within(stands_down, 10, 0.2):
        return "a member that has restarted refuses mail as `standing_down`"
    net.ready()


run(test)
