"""Large mail waits in a channel when 0.3 is upgraded. Short mail that follows has another stream, and must not overtake
it, directly or by mailbox.

--control: the large mail is sent after the upgrade.
"""

import os
from signal import SIGCONT, SIGSTOP

from rig.network import Network
from rig.office import MIB
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, run


def what_is_wrong(by_mailbox):
    net = Network(3, 48, program=release("0.3"))
    a, b, mailbox = net.offices
    b.program = release("0.3")
    b.use_mailbox(mailbox, a) if by_mailbox else b.greet(a)

    def send(size):
        return [a.send(b, os.urandom(size), "&channel=cases") for _ in range(3)]

    net.signal_relays(SIGSTOP)
    old = [] if CONTROL else send(MIB)
    a.kill()
    b.kill()
    net.signal_relays(SIGCONT)
    net.down()
    a.start()
    ids = (old or send(MIB)) + send(10)
    for node in *net.relays, mailbox:
        node.launch()
    # The short mail is not held until the large has its receipt, so only the sender's return brings it.
    if by_mailbox:
        a.await_state(ids[2], "held")
        a.stop()
    b.start(PROGRAM)
    taken = b.take(3, 120)
    if by_mailbox:
        a.start()
    taken += b.take(6 - len(taken), 120)
    if (got := [ids.index(id) for id, _ in taken]) != list(range(6)):
        return f"the order was {got}"
    net.down()


def test():
    for by_mailbox in False, True:
        if wrong := what_is_wrong(by_mailbox):
            return f"{'by mailbox' if by_mailbox else 'directly'}, {wrong}"


run(test)
