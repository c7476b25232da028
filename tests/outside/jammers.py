"""Six relays that drop, alter, hold, replay, forge and misroute, from the first message until all has settled."""

import json
import re
import signal
from pathlib import Path
from threading import Event
from time import monotonic

from faults import Faults
from history import History
from processes import Node

JAMMERS = 6
JAMS: list[object] = [{kind: {"fraction": part}} for kind in ("Drop", "Alter", "DropControl") for part in (0.3, 1)]
JAMS += [{"Hold": {"ms": 300}}, {"Hold": {"ms": 5000}}, "Replay", "Forge", "Misroute", "EarlyPong", "Stall"]


class Jammers(Faults):
    """They have no other faults, so that there are always six."""

    def __init__(self, relays: list[Node], history: History, seed: int, lab: Path) -> None:
        super().__init__(relays, history, seed)
        self.nodes, self.lab = self.random.sample(relays, JAMMERS), lab

    def change_ways(self, node: Node) -> None:
        ways = [f"--jam={json.dumps(jam)}" for jam in self.random.sample(JAMS, self.random.randint(1, 3))]
        self.take_down([node], signal.SIGTERM)
        node.stand_in = [self.lab, "jam", f"--seed={self.random.getrandbits(32)}", *ways]
        self.bring_up([node], 0)

    def begin(self) -> None:
        for node in self.nodes:
            self.note("jamming", "slot " + re.findall(r'"slot":"([^"]+)"', node.log.read_text())[0], monotonic())
            self.change_ways(node)

    def run(self, stop: Event) -> None:
        self.play([lambda: self.change_ways(self.random.choice(self.nodes))], 10, stop)
        if not any(re.search(r"jammed \d+ frames", node.log.read_text()) for node in self.nodes):
            raise RuntimeError("the jammers touched no frame")
