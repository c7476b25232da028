"""A network in the middle of its upgrade."""

import time

from rig.deployment import Deployment
from rig.program import PROGRAM, spawn
from rig.verdict import say, within


class Mixed(Deployment):
    """An earlier release makes the network and runs every folder, until that folder is upgraded."""

    def __init__(self, earlier):
        super().__init__()
        self.earlier, self.upgraded = earlier, set()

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
                self.start(folder)
                time.sleep(0.3)

    def arrives(self, sender, to, seconds):
        id = self.send(sender, to, b"hello")
        is_delivered = within(lambda: self.message(sender, id).get("state") == "delivered", seconds, 0.5)
        it = self.message(sender, id)
        say(sender, "to", to, it["state"], it["reason"], "rules_confirmed:", self.status(sender)["rules_confirmed"])
        return is_delivered
