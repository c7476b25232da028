"""A network whose first office has members, or is to get them."""

import json
import os
import shutil
import time
from collections import Counter

from .disks import fill, small_disk
from .network import Network
from .office import MIB, digest
from .program import PROGRAM, must
from .verdict import say, until, within


def upgrade(members, old, seconds=90):
    """Upgrades stopped members as docs/members.md says, and says whether all then serve."""

    def have_refused():
        return any(member.is_dead() and "only that version can apply" in member.last_words() for member in members)

    def serve():
        return all(member.serves() for member in members)

    # Any stop of 0.3 can leave an entry that only one member has applied, and the guide then says to begin again.
    for _ in range(12):
        for member in members:
            member.launch(PROGRAM)
        if not within(lambda: have_refused() or serve(), seconds) or not have_refused():
            break
        say("the upgrade was refused, so the earlier version runs once more")
        for member in members:
            member.stop()
        # One that came with an empty folder has made a store of this version.
        for member in filter(lambda it: not it.said("is an earlier version's"), members):
            shutil.rmtree(member.data)
        for member in members:
            member.launch(old)
        until(serve, seconds, "the earlier version does not serve after a refusal")
        for member in members:
            member.stop()
    return serve()


class Group(Network):
    def __init__(self, members=3, offices=2, program=PROGRAM):
        super().__init__(offices, 48, members, program)
        self.ports = iter(range(8000, 9000))

    def listing(self, by=None):
        by = by or next(member for member in self.members if not member.is_dead())
        out = by.cli("member list", "--json").out
        return json.loads(out) if out else {"members": [], "failures_to_spare": 0, "tolerates": 0}

    def healthy(self, spare=1, seconds=90):
        """Waits until all serve, and `member list` and every member say that so many can fail."""

        def check():
            listing = self.listing()
            serving = [row for row in listing["members"] if row["phase"] == "serving"]
            own = (member.get("/v1/status").get("group", {}).get("failures_to_spare", -1) for member in self.members)
            is_so = len(serving) == len(self.members) and listing["failures_to_spare"] >= spare
            return is_so and all(figure >= spare for figure in own) and listing

        return until(check, seconds, f"the office never said that {spare} can fail")

    def add(self, by=None, verb=("add",), start=True):
        by = by or self.members[0]
        api, address, own_address = (f"127.0.0.1:{next(self.ports)}" for _ in range(3))
        own = [] if (by.dir / "member.toml").exists() else ["--own-address", own_address]
        member = by.at(self.home / f"added-{api[-4:]}", api)
        must("member", *verb, "--dir", by.dir, *own, "--address", address, "--api", api, "--out", member.dir)
        if start:
            self.members.append(member)
            member.launch()
        return member

    def set_zones(self, zones):
        """Each letter is one member's zone."""
        for number, zone in enumerate(zones, 1):
            must("member", "zone", str(number), zone, "--dir", self.members[0].dir)

    def keep_from_third_copies(self, member):
        """Gives it a disk that takes 12 MiB of new mail, and is too full for third copies. The other office is off."""
        member.stop()
        small_disk(member, 600)
        member.start()
        member.insist("office-2", os.urandom(8 * MIB))
        fill(member, 128 + 28)
        time.sleep(3)  # It looks at its disk each second.

    def put_founder_back(self, grows_by=2, tells_relays=False):
        """A lone member gains others and a message. All are killed, and its whole folder goes back. Gives them all."""
        (first,), old = self.members, self.home / "old"
        self.offices[1].stop()
        self.add(start=False)
        must("member", "remove", "2", "--dir", first.dir)
        until(lambda: "has_company = false" in (first.dir / "member.toml").read_text(), 20, "it is not alone")
        first.stop()
        shutil.copytree(first.dir, old)
        first.start()
        for _ in range(grows_by):
            self.add()
        self.healthy(spare=grows_by // 2)
        first.ready()
        first.insist("office-2", b"before")
        if tells_relays:
            until(lambda: (first.dir / "roster").read_bytes() != (old / "roster").read_bytes(), 60, "nothing is signed")
            time.sleep(2)
            until(lambda: first.get("/v1/status").get("roster_published"), 60, "its growth is not published")
        for member in self.members:
            member.kill()
        shutil.rmtree(first.dir)
        old.rename(first.dir)
        return self.members

    def states(self):
        """Each of the first office's messages, by id."""

        def page(after):
            return next(filter(None, (it.get(f"/v1/messages?limit=1000{after}") for it in self.members)), None)

        found, after = {}, ""
        while messages := until(lambda after=after: page(after), 30, "no member lists the mail")["messages"]:
            found |= {message["id"]: message for message in messages}
            after = f"&after={messages[-1]['id']}"
        return found

    def deliver(self, office, sent, seconds=60):
        """Starts that office and reads `sent`, which has digests by id. Counts the states of what never came."""
        got, end = set(), time.monotonic() + seconds
        if office.is_dead():
            office.launch()
        while True:
            ids = [entry["id"] for entry in office.inbox("?wait_s=1&limit=200")]
            for id in sent.keys() & ids:
                status, body = office.call("GET", f"/v1/inbox/{id}")
                if status == 200 and digest(body) == sent[id]:
                    got.add(id)
            if ids:
                office.collect(*ids)
                end = max(end, time.monotonic() + 20)
                continue
            time.sleep(0.2)
            states = self.states()
            missing = [states.get(id, {"state": "unknown"}) for id in sent if id not in got]
            if time.monotonic() > end or all(it["state"] in ("failed", "unknown") for it in missing):
                return dict(Counter(f"{it['state']}/{it.get('reason')}" for it in missing))
