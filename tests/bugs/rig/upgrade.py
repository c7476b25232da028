"""A deployed network is upgraded while it runs, by the changelog's steps. It has members, uncollected,
queued and held mail, a lease, and a half-sent file each way between the members and a plain office. Mail is sent at
every step. All must arrive once, whole and in order, and read `collected`.
"""

import os
import time
import tomllib
from pathlib import Path

from rig.mixed import Mixed
from rig.node import configure
from rig.office import MIB, Office
from rig.program import PROGRAM
from rig.verdict import CONTROL, need, say, until, within

OFFICES = "HQ", "Field", "Away", "Mailbox"
OPERATORS = [f"host-{letter}" for letter in "abcdefghjkmn"]
SCAN = os.urandom(24 * MIB)


def client(name):
    address = tomllib.loads(Path(name, "settings.toml").read_text())["api"]
    return Office(name, name, address, Path(name, "token").read_text().strip(), Path())


class Agency(Mixed):
    def __init__(self, earlier, is_before_06):
        super().__init__(PROGRAM if CONTROL else earlier, states_voters=False)
        self.is_before_06 = is_before_06
        self.found(OPERATORS, each=4, policy=None)
        for name in OFFICES:
            self.enrol(name)
        self.cli("delegate", "mailbox", "--dir", "delegate", "Mailbox", "--for", "Away")
        configure("Away", 'mailbox = "Mailbox"')
        self.run(*OFFICES)
        self.members = self.grow("HQ")
        if not is_before_06:
            self.name_anchor("HQ", "--office", "HQ")
            self.on_duty("HQ")
        self.hub, self.field, self.away = map(client, OFFICES[:3])
        self.notes, self.files = {}, {}

    def send_around(self, step):
        say(step)
        hub, field, away = self.hub, self.field, self.away
        for sender, to in (hub, field), (field, hub), (hub, away), (field, away):
            body = f"{step}, from {sender} to {to}".encode()
            self.notes.setdefault((sender, to), []).append((sender.insist(to, body), body))

    def set_fields_line(self, kbit_s):
        self.stop("Field")
        configure("Field", f"uplink_kbit_s = {kbit_s}", f"downlink_kbit_s = {kbit_s}")
        self.start("Field")
        until(self.field.serves, 60, "Field did not start")


def fill_with_mail(net):
    hub, field, away = net.hub, net.field, net.away
    away.greet(hub)
    net.stop("Away")
    net.send_around("before")
    hub.await_state(net.notes[hub, away][0][0], "held")
    field.await_state(net.notes[field, hub][0][0], "delivered")
    need(hub.json("POST", "/v1/inbox/claim?lease_s=3600")["messages"], "nothing was claimed")

    Path("scan").write_bytes(SCAN)
    net.set_fields_line(20_000)
    for sender, to in (hub, field), (field, hub):
        done = net.cli("send", "--dir", sender.name, "--to", to.name, "--channel", "scans", "scan")
        net.files[sender, to] = done.out.split()[0]
    for (sender, to), id in net.files.items():
        until(lambda: to.inbox("?channel=scans") or sender.message(id).get("bytes_arrived"), 120, "no piece has come")
    # On this line, the files stay half sent however long the first steps take.
    net.set_fields_line(256)


def follow_the_changelog(net):
    for name in "HQ", "Field", "Mailbox":
        net.cli("backup", "--dir", name, "--out", f"{name}.backup")
    net.send_around("after step 1")

    net.cli("roster", "export", "--dir", "HQ", "export.roster")
    net.upgrade("delegate")
    if net.is_before_06:
        net.cli("delegate", "first-voters", "--dir", "delegate", "--from", "export.roster", "--out", "voters.roster")
    net.send_around("after step 2")

    first, *others = net.all_relays()
    net.stop(first)
    net.upgrade(first)
    if net.is_before_06:
        net.cli("roster", "update", "--dir", first, "voters.roster")
    net.start(first)
    net.upgrade(*others[:24])
    net.send_around("halfway through step 3")
    net.upgrade(*others[24:])
    net.send_around("after step 3")
    need(all(sender.state(id) != "delivered" for (sender, _), id in net.files.items()), "a file is not half sent")

    net.upgrade("Field")
    net.set_fields_line(1_000_000)
    net.field.ready()
    net.send_around("after one office")
    for member in net.members:
        net.stop(member)
    net.upgrade(*net.members)
    for member in net.members:
        net.start(member)
    until(lambda: all(client(member).serves() for member in net.members), 90, "the members do not serve")
    net.upgrade("Mailbox", "Away")
    net.send_around("after step 4")

    net.upgrade("root", *OPERATORS)
    if net.is_before_06:
        net.name_anchor("HQ", "--office", "HQ")
    net.on_duty("HQ")
    net.send_around("after step 6")


def turn_key_ahead_on(net):
    for folder in *net.members, *OFFICES[1:]:
        settings = Path(folder, "settings.toml")
        need(CONTROL or "key_ahead = false\n" in settings.read_text(), f"{folder} has no line for step 7")
        settings.write_text(settings.read_text().replace("key_ahead = false\n", ""))
        if folder in net.processes:
            net.stop(folder)
        net.start(folder)
        until(client(folder).serves, 90, f"{folder} does not serve")
    net.send_around("after step 7")


def check_notes(net):
    for to in net.hub, net.field, net.away:
        wanted = {sender: mail for (sender, recipient), mail in net.notes.items() if recipient is to}
        got, count, end = [], sum(map(len, wanted.values())), time.monotonic() + 120
        while len(got) < count and time.monotonic() < end:
            for entry in to.inbox("?channel=default&wait_s=1"):
                got.append((entry["id"], to.call("GET", f"/v1/inbox/{entry['id']}")[1]))
                to.collect(entry["id"])
        for sender, mail in wanted.items():
            if len(got) > count or [it for it in got if it in mail] != mail:
                return f"{to} got {got} and not {mail}: {sender.fates([id for id, _ in mail])}"
            if any(sender.insist(to, body) != id for id, body in mail):
                return f"a repeat from {sender} to {to} got a new id"


def check_files(net):
    for (sender, to), id in net.files.items():
        out = Path(f"at-{to}")
        out.mkdir()

        def is_saved(to=to, out=out):
            return to.cli("recv", "--out", out, "--channel", "scans") and (out / "scan").exists()

        if not within(is_saved, 180, 1) or (out / "scan").read_bytes() != SCAN:
            return f"the half-sent file did not reach {to} whole: {sender.fate(id)}"


def check_all_is_settled(net):
    for (sender, to), mail in net.notes.items():
        ids = [id for id, _ in mail] + [id for pair, id in net.files.items() if pair == (sender, to)]
        if not within(lambda sender=sender, ids=ids: all(sender.state(id) == "collected" for id in ids), 90):
            return f"mail from {sender} to {to} reads {sender.fates(ids)}"
    if left := [entry for office in (net.hub, net.field, net.away) for entry in office.inbox()]:
        return f"mail came twice: {left}"


def upgrade_running_network(earlier, is_before_06):
    net = Agency(earlier, is_before_06)
    fill_with_mail(net)
    follow_the_changelog(net)
    if is_before_06:
        turn_key_ahead_on(net)
    else:
        net.start("Away")
    return check_notes(net) or check_files(net) or check_all_is_settled(net)
