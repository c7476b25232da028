"""A local network from `splitmesh up`."""

import json
import signal
import tempfile
from pathlib import Path

from .first_voters import state_first_voters
from .node import Node
from .office import Office
from .program import PROGRAM, spawn
from .verdict import need, until


class Relay(Node):
    """The first of a network to be upgraded brings the first voters."""

    def __init__(self, net, *args):
        super().__init__(*args)
        self.net = net

    def launch(self, program=None, **env):
        if not self.net.has_voters and (program or self.program) == PROGRAM:
            state_first_voters(self.net.keys / "delegate", self.dir)
            self.net.has_voters = True
        return super().launch(program, **env)


class Network:
    """`members` are those of the first office, and the first of them stands for it in `offices`."""

    def __init__(self, offices=3, relays=60, members=1, program=PROGRAM):
        self.home = Path(tempfile.mkdtemp())
        self.home.chmod(0o755)
        self.keys = self.home / "net" / "keys"
        # Releases before 0.3 have no such option.
        group = ["--members", members] if members > 1 else []
        self.up("--offices", offices, "--relays", relays, *group, program=program)

    def up(self, *sizes, program=PROGRAM):
        listing, logs = self.home / "net" / "nodes.json", self.home / "net" / "logs"
        with open(self.home / "up.log", "ab") as log:
            self.process = spawn([program, "up", "--dir", listing.parent, *sizes], stdout=log, stderr=log)
        until(lambda: listing.exists() or self.process.poll() is not None, 120, "`up` wrote no nodes.json")
        need(listing.exists(), "`up` has exited")
        nodes = json.loads(listing.read_text())
        self.has_voters = program == PROGRAM
        self.relays = [Relay(self, relay["dir"], logs, relay["pid"]) for relay in nodes["relays"]]
        self.offices = []
        for office in nodes["offices"]:
            entries = office.get("members") or [office]
            members = [Office(office["name"], it["dir"], it["api"], office["token"], logs, it["pid"]) for it in entries]
            members[0].members = members
            self.offices.append(members[0])
        self.members = self.offices[0].members
        return self.offices

    def machines(self):
        """Every plain office and every member."""
        return self.members + self.offices[1:]

    def ready(self):
        for machine in self.machines():
            machine.ready()

    def down(self):
        self.process.terminate()
        for machine in self.machines():
            machine.signal(signal.SIGTERM)
        self.process.wait(60)
        for node in self.machines() + self.relays:
            node.stop()

    def start(self):
        """Starts each node that is stopped, and waits until all offices can send."""
        for node in self.relays + self.machines():
            if node.is_dead():
                node.launch()
        self.ready()

    def upgrade_relays(self):
        for relay in self.relays:
            relay.stop()
            relay.launch(PROGRAM)

    def signal_relays(self, number):
        for relay in self.relays:
            relay.signal(number)


def stopped_network(offices, members=1):
    """For a script that changes settings, programs or faults before it calls `start`."""
    net = Network(offices, 48, members)
    net.down()
    return net
