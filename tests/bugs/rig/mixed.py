"""A network in the middle of its upgrade."""

import time
from pathlib import Path

from rig.deployment import Deployment
from rig.first_voters import state_first_voters
from rig.program import PROGRAM, spawn
from rig.verdict import say, within


class Mixed(Deployment):
    """An earlier release makes the network and runs every folder, until that folder is upgraded. The first relay to be
    upgraded brings the first voters, unless the script sees to those.
    """

    def __init__(self, earlier, states_voters=True):
        super().__init__()
        self.earlier, self.upgraded, self.states_voters = earlier, set(), states_voters

    def program(self, folder):
        return PROGRAM if folder in self.upgraded else self.earlier

    def cli(self, *args, **options):
        folder = args[args.index("--dir") + 1] if "--dir" in args else args[2]
        return super().cli(*args, **{"program": self.program(folder)} | options)

    def start(self, folder):
        verb = "relay" if folder in self.all_relays() else "office"
        with open(f"{folder}.log", "ab") as log:
            command = [*self.prefix.get(folder, []), self.program(folder), verb, "--dir", folder]
            self.processes[folder] = spawn(command, stdout=log, stderr=log)

    def upgrade(self, *folders):
        for folder in folders:
            self.upgraded.add(folder)
            if folder in self.processes:
                self.stop(folder)
                if self.states_voters and folder in self.all_relays():
                    delegate = "new-delegate" if Path("new-delegate").exists() else "delegate"
                    state_first_voters(delegate, folder)
                    self.upgraded.add(delegate)
                    self.states_voters = False
                self.start(folder)
                time.sleep(0.3)

    def arrives(self, sender, to, seconds):
        id = self.send(sender, to, b"hello")
        is_delivered = within(lambda: self.message(sender, id).get("state") == "delivered", seconds, 0.5)
        it = self.message(sender, id)
        say(sender, "to", to, it["state"], it["reason"], "rules_confirmed:", self.status(sender)["rules_confirmed"])
        return is_delivered
