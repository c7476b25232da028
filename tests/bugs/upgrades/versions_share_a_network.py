# Takes minutes.
"""A network of 0.7 is upgraded one node at a time, under load, and works in every mix on the way. All mail arrives
once, right and in order, none waits 10 s, and changes by today's signers reach the nodes of 0.7.

North and South are always on, and are the mailboxes. HQ has three members, which stop together. The day shift's offices
are never on with the night shift's, so their mail lies in a mailbox through each step. Names that end in 1 go first.

--old=0.6: a release that cannot link to this one, which must fail. --control: this version runs from the start.
"""

import sys
from pathlib import Path

from rig.deployment import any_key
from rig.mixed import Mixed
from rig.node import configure
from rig.program import PROGRAM, must, release
from rig.steady import Steady
from rig.upgrade import OPERATORS, client
from rig.verdict import CONTROL, run, say, until, within

STALL_S = 10
OLD = PROGRAM if CONTROL else release("0.6") if "--old=0.6" in sys.argv else release("0.7")
ALWAYS_ON = "HQ", "North", "South"
DAY = "Day1", "Day2"
NIGHT = {"NorthNight1": "North", "NorthNight2": "North", "SouthNight1": "South", "SouthNight2": "South"}
MAILBOXES = NIGHT | {"Day1": "South", "Day2": "North"}
FIRST = ["North", *(name for name in MAILBOXES if name.endswith("1"))]
LAST = ["South", *(name for name in MAILBOXES if name.endswith("2"))]
BANNED = f"{OPERATORS[0]}-0"


class Agency(Mixed):
    def __init__(self):
        super().__init__(OLD, states_voters=False)
        self.found(OPERATORS, each=4, policy=None)
        for name in *ALWAYS_ON, *MAILBOXES:
            self.enrol(name)
        self.cli("delegate", "enrol", "--dir", "delegate", "Seized", "--key", any_key())
        for name, mailbox in MAILBOXES.items():
            self.cli("delegate", "mailbox", "--dir", "delegate", mailbox, "--for", name)
            configure(name, f'mailbox = "{mailbox}"')
        self.run(*ALWAYS_ON, *MAILBOXES)
        self.members = self.grow("HQ")
        self.name_anchor("HQ", "--office", "HQ")
        self.on_duty("HQ")
        self.offices = {name: client(name) for name in (*ALWAYS_ON, *MAILBOXES)}
        self.offices["HQ"].members = [client(folder) for folder in self.members]
        self.end_shift(MAILBOXES)
        self.usable_relays = len(self.all_relays())
        # By sender and recipient, the ids and bodies of what a mailbox holds.
        self.held, self.fetched = {}, {name: [] for name in DAY}

    def begin_shift(self, names):
        for name in names:
            self.start(name)
        for name in names:
            until(self.offices[name].serves, 60, f"{name} did not start")

    def end_shift(self, names):
        for name in names:
            self.stop(name)

    def unsettled(self, ids_by_sender, state):
        """Words, unless each sender's messages come to read so."""
        for name, ids in ids_by_sender.items():
            office = self.offices[name]

            def have_all(office=office, ids=ids):
                listed = office.get(f"/v1/messages?state={state}&limit=10000").get("messages", [])
                return {it["id"] for it in listed}.issuperset(ids)

            if not within(have_all, 90, 0.3):
                return f"not all mail from {name} reads `{state}`: {office.fates(ids)}"

    def day_shift(self, step):
        self.begin_shift(DAY)
        for name in DAY:
            for to in NIGHT:
                bodies = [f"{step}: {name} to {to}, {number}".encode() * (1 + 200 * number) for number in range(3)]
                self.held[name, to] = [(self.offices[name].insist(to, body), body) for body in bodies]
        held = {name: [id for to in NIGHT for id, _ in self.held[name, to]] for name in DAY}
        words = self.unsettled(held, "held")
        self.end_shift(DAY)
        return words

    def night_shift(self):
        self.begin_shift(NIGHT)
        for to in NIGHT:
            count = sum(len(self.held[name, to]) for name in DAY)
            got = self.offices[to].take(count, 90)
            for name in DAY:
                if len(got) != count or [it for it in got if it in self.held[name, to]] != self.held[name, to]:
                    return f"{to} fetched {[body[:50] for _, body in got]}"
                self.fetched[name] += [id for id, _ in self.held[name, to]]
        self.end_shift(NIGHT)

    def upgrade_offices(self, names):
        for name in names:
            self.upgrade(name)
            if name in self.processes:
                until(self.offices[name].serves, 60, f"{name} did not start")

    def upgrade_relays(self, operators):
        def are_all_linked():
            return all(self.offices[name].metric("links_up") == self.usable_relays for name in ALWAYS_ON)

        for operator in operators:
            self.upgrade(*self.relays[operator])
            if not within(are_all_linked, 60, 0.2):
                return f"offices do not link to the upgraded relays of {operator}"

    def upgrade_members(self):
        self.end_shift(self.members)
        self.upgrade(*self.members)
        for member in self.members:
            self.start(member)

    def sign_changes(self):
        """Some go through an office of today, and some through one of 0.7."""
        self.upgrade("root", "delegate", "new-delegate", "change.roster", *OPERATORS)
        through = "--dir", "delegate", "--office", "North"
        self.cli("delegate", "enrol", *through, "Newcomer", "--key", any_key())
        self.cli("delegate", "revoke", "--dir", "delegate", "--office", "South", "Seized")
        self.cli("delegate", "ban", *through, BANNED)
        self.usable_relays -= 1
        self.cli("delegate", "observer", *through, "South")
        # The new key would not adopt a grant that the export lacks.
        if words := self.behind("delegate"):
            return words
        self.cli("roster", "export", "--dir", "HQ", "change.roster")
        self.cli("network", "set-policy", "change.roster", "--spies", 19, "--jammers", 6)
        self.rotate("change.roster", through="HQ")
        self.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "North")
        self.cli("delegate", "enrol", "--dir", "new-delegate", "--office", "North", "Latecomer", "--key", any_key())
        if words := self.behind("new-delegate"):
            return words
        if not within(lambda: self.banned_at("South") == [BANNED], 60, 0.5):
            return f"South takes {self.banned_at('South')} for banned"

    def behind(self, signer):
        """Words, unless nodes of 0.7 come to hold that signer's roster."""
        wanted = must("roster", "show", signer, "--json", program=OLD)
        for folder in "South", *self.members, self.all_relays()[-1]:
            if not within(lambda it=folder: must("roster", "show", it, "--json", program=OLD) == wanted, 60, 0.5):
                return f"{folder} does not come to hold what {signer} has signed"

    def banned_at(self, observer):
        relays = self.json("fleet", "--relays", "--dir", observer).get("relays", [])
        return [it["name"] for it in relays if it["banned"]]

    def misstated_versions(self):
        """Words, unless an observer of today gives its own version for just the relays that are upgraded."""
        self.cli("delegate", "observer", "--dir", "new-delegate", "--office", "North", "North")
        own = self.offices["North"].get("/v1/status")["version"].rpartition(".")[0]
        upgraded = OPERATORS if CONTROL else OPERATORS[:6]
        wanted = {f"{it}-{number}": own if it in upgraded else None for it in OPERATORS for number in range(4)}
        wanted[BANNED] = None

        def shown():
            return {it["name"]: it["version"] for it in self.json("fleet", "--relays", "--dir", "North")["relays"]}

        if not within(lambda: shown() == wanted, 90, 0.5):
            return f"the observer gives {shown()}"

    def settle(self, load):
        """Every sender must hear that its mail was collected, and nothing may come again."""
        self.begin_shift(MAILBOXES)
        sent = {name: [] for name in ALWAYS_ON} | self.fetched
        for stream in load.streams.values():
            sent[stream.sender.name] += stream.accepted
        words = self.unsettled(sent, "collected") or load.trouble()
        return words or next((f"{name} got mail twice" for name in NIGHT if self.offices[name].inbox()), None)


def test():
    net = Agency()
    load = Steady([net.offices[name] for name in ALWAYS_ON], STALL_S)
    steps = {
        "the first offices": lambda: net.upgrade_offices(FIRST),
        "half of the relays": lambda: net.upgrade_relays(OPERATORS[:6]),
        "the signers": lambda: net.sign_changes() or net.misstated_versions(),
        "the members": net.upgrade_members,
        "the other relays": lambda: net.upgrade_relays(OPERATORS[6:]),
        "the last offices": lambda: net.upgrade_offices(LAST),
    }
    for name, step in steps.items():
        if words := net.day_shift(name) or step() or load.trouble_in_new_mail() or net.night_shift() or load.trouble():
            return f"with {name}: {words}"
        say(f"{name}: {load.summary()}")
    words = load.finish() or net.settle(load)
    crashed = [folder for folder, process in net.processes.items() if process.poll() is not None]
    return words or crashed and f"{crashed[0]} has ended: {Path(f'{crashed[0]}.log').read_text()[-300:]}"


run(test)
