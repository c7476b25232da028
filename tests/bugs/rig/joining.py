"""An operator's service on a running network, and hosts that join through it."""

import json
import subprocess
from pathlib import Path

from .deployment import Deployment
from .program import PROGRAM, spawn
from .verdict import until

SERVICE, SERVICE_GROUP, DEAD_AFTER = "127.0.0.1:7390", 4001, 2


def in_group(group):
    return ["setpriv", f"--regid={group}", "--clear-groups"]


def has_quorum(folder):
    path = Path(folder, "standing.json")
    return path.exists() and json.loads(path.read_text() or "{}").get("has_quorum")


class Joining(Deployment):
    """North has eight relays and three vacant slots. Each of its relays runs in a group of its own, from 5000."""

    def __init__(self):
        super().__init__()
        self.found(("north", "south", "east", "west"), each=11)
        for _ in range(3):
            self.relays["north"].pop()
            self.cli("operator", "vacate", "--dir", "north", len(self.relays["north"]))
        self.cli("roster", "update", "--dir", "delegate", "north")
        self.prefix = {folder: in_group(5000 + nth) for nth, folder in enumerate(self.relays["north"])}
        self.enrol("HQ")
        self.enrol("Camp")
        self.run("HQ", "Camp")
        self.serve()

    def serve(self, dead_after=600):
        command = [*in_group(SERVICE_GROUP), PROGRAM, "operator", "serve", "--dir", "north", "--listen", SERVICE]
        with open("service.log", "wb") as log:
            self.processes["service"] = spawn([*command, "--dead-after", f"{dead_after}s"], stderr=log)
        self.await_log("serving joins")

    def hurry(self):
        """Has relays count as dead within seconds, once none is still starting."""
        until(lambda: all(map(has_quorum, self.relays["north"])), 120, "a relay has no quorum")
        self.stop("service")
        self.serve(DEAD_AFTER)
        self.await_log("most relays answer")

    def await_log(self, words, after="\0"):
        log = Path("service.log")
        until(lambda: words in log.read_text().rpartition(after)[2], 180, f"the service does not log {words}", 0.2)

    def token(self, *more, operator="north"):
        return self.cli("operator", "token", "--dir", operator, *more).out

    def join(self, folder, token, *more, listen=None):
        """Its slot, or the words of the refusal."""
        options = "--join", SERVICE, "--token", token, "--listen", listen or self.address(), "--json"
        done = self.cli("init", "relay", "--dir", folder, *options, *more, must=False, timeout=300)
        return json.loads(done.out)["slot"] if done.returncode == 0 else done.err

    def boot(self, folder, token, listen=None):
        slot = self.join(folder, token, "--wait", "3m", listen=listen)
        self.relays["north"].append(folder)
        self.start(folder)
        return slot


def cut(*rules):
    chain = f"chain out {{ type filter hook output priority 0; {'; '.join(rules)}; }}"
    subprocess.run(["nft", f"flush ruleset; table inet cut {{ {chain}; }}"], check=True)
