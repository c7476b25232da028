"""A running network of 0.5 is upgraded by the changelog's steps: the relays, then each office, and the members
together. It has uncollected, queued and held mail, a lease, and a half-sent file each way between the members and a
plain office. Mail is sent at every step. All must arrive once, whole and in order, and read `collected`.

--control: this version runs from the start.
"""

import os
import time

from rig.group import Group, upgrade
from rig.office import MIB, digest
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run, say, until, within

OLD = PROGRAM if CONTROL else release("0.5")


def test():
    net = Group(offices=4, program=OLD)
    hub, field, away, mailbox = net.offices
    for node in net.relays + net.machines():
        node.program = OLD
    away.use_mailbox(mailbox, hub)
    sent = {}

    def send(sender, to, text):
        sent.setdefault((sender, to), []).append((sender.insist(to, text.encode()), text.encode()))
        return sent[sender, to][-1][0]

    def send_around(step):
        for sender, to in (hub, field), (field, hub), (hub, away), (field, away):
            send(sender, to, f"{step}, from {sender} to {to}")

    send_around("before")
    hub.await_state(sent[hub, away][0][0], "held")
    field.await_state(sent[field, hub][0][0], "delivered")
    need(hub.json("POST", "/v1/inbox/claim?lease_s=3600")["messages"], "nothing was claimed")

    files, content = {}, os.urandom(24 * MIB)
    (net.home / "scan").write_bytes(content)
    field.restart("uplink_kbit_s = 20000", "downlink_kbit_s = 20000")
    for sender, to in (hub, field), (field, hub):
        done = sender.cli("send", "--to", to.name, "--channel", "scans", net.home / "scan", program=OLD)
        need(done.returncode == 0, done.err)
        files[sender, to] = done.out.split()[0]
    if not CONTROL:
        until(lambda: hub.inbox("?channel=scans") and field.inbox("?channel=scans"), 120, "no piece has arrived")

    # 1. Backups. 2. The relays.
    for relay in net.relays:
        relay.stop()
    need(all(sender.state(id) != "delivered" for (sender, _), id in files.items()), "a file is not half sent")
    for office in hub, field, mailbox:
        need(office.cli("backup", "--out", net.home / f"{office}.backup", program=OLD).returncode == 0, "no backup")
    for node in net.relays + net.machines():
        node.program = PROGRAM
    for relay in net.relays:
        relay.launch()
    send_around("after the relays")
    # 3. The offices, in any order.
    field.restart("uplink_kbit_s = 1000000", "downlink_kbit_s = 1000000")
    field.ready()
    send_around("after one office")
    for member in net.members:
        member.stop()
    need(upgrade(net.members, OLD), "the members do not serve")
    mailbox.restart()
    send_around("after all but one")
    away.start()

    for to in hub, field, away:
        wanted = {id: body for (_, recipient), mail in sent.items() if recipient is to for id, body in mail}
        got, end = [], time.monotonic() + 120
        while len(got) < len(wanted) and time.monotonic() < end:
            for entry in to.inbox("?channel=default&wait_s=1"):
                got.append((entry["id"], to.call("GET", f"/v1/inbox/{entry['id']}")[1]))
                to.collect(entry["id"])
        for (sender, recipient), mail in sent.items():
            if recipient is to and [it for it in got if it in mail] != mail:
                return f"{to} got {got} and not {mail}: {sender.fates([id for id, _ in mail])}"
    for (sender, to), id in files.items():
        out = net.home / f"at-{to}"
        out.mkdir()

        def is_saved(to=to, out=out):
            return to.cli("recv", "--out", out, "--channel", "scans") and (out / "scan").exists()

        if not within(is_saved, 180, 1) or digest((out / "scan").read_bytes()) != digest(content):
            return f"the half-sent file did not reach {to} whole: {sender.fate(id)}"
    for (sender, to), mail in sent.items():
        ids = [id for id, _ in mail] + [id for pair, id in files.items() if pair == (sender, to)]
        if not within(lambda sender=sender, ids=ids: all(sender.state(id) == "collected" for id in ids), 90):
            return f"mail from {sender} to {to} reads {sender.fates(ids)}"
    if left := [entry for office in (hub, field, away) for entry in office.inbox()]:
        return f"mail came twice: {left}"
    say("members that took a snapshot:", sum(member.said("taking a snapshot") > 1 for member in net.members))


run(test)
