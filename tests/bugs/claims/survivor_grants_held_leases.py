"""Two of three members restart, which ends the office's incarnation. The third must grant no claim under the old one.
A mailbox would have it linger in an ordinary stop. --control: there is none.
"""

import json

from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, until, within


def claim(member):
    status, answer = member.call("POST", "/v1/inbox/claim?lease_s=600", timeout=10)
    return {it["id"] for it in json.loads(answer)["messages"]} if status == 200 else set()


def test():
    net = stopped_network(3, members=3)
    (first, survivor, third), (_, sender, mailbox) = net.members, net.offices
    for member in [] if CONTROL else net.members:
        member.configure(f'mailbox = "{mailbox}"')
    net.start()
    ids = [sender.send(first, b"pay invoice %d" % number) for number in range(4)]
    until(lambda: len(first.inbox()) == len(ids), 60, "the mail did not arrive")
    need(first.collect(ids[0]) == 204, "no collect")  # The office may now owe its mailbox a receipt.
    starts = survivor.said("office started")
    for member in first, third:
        member.kill()
    until(lambda: not survivor.serves(), 30, "one member serves alone")
    for member in first, third:
        member.lose_memory()
        member.launch()
    held, again = until(lambda: claim(first), 60, "the first worker got nothing", 0.02), set()

    def has_claimed_after_its_restart():
        has_restarted = survivor.said("office started") > starts and survivor.serves()
        again.update(claim(survivor))
        return has_restarted

    if not within(has_claimed_after_its_restart, 60, 0.02):
        return "the third member did not come back"
    if held & again:
        return f"{len(held & again)} messages are leased to two workers at once"


run(test)
