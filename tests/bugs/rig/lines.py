"""An office's line to the relays, and a copy of an office."""

import re
import subprocess
import sys

GROUP = 40_000


def fit_line(office):
    """From its next start, `cut` can cut this office off."""
    office.group = GROUP


def cut(net):
    ports = ",".join(re.search(r':(\d+)"', (relay.dir / "settings.toml").read_text())[1] for relay in net.relays)
    rule = f"meta skgid {GROUP} tcp dport {{ {ports} }} drop"
    chain = f"chain out {{ type filter hook output priority 0; {rule}; }}"
    subprocess.run(["nft", f"table inet cut {{ {chain}; }}"], check=True)


def mend():
    subprocess.run(["nft", "delete table inet cut"], check=True)


def twin_of(net, office):
    """A copy of a stopped office's folder, with an API port of its own."""
    twin = office.at(net.home / "twin", "127.0.0.1:9501")
    subprocess.run(["cp", "-a", office.dir, twin.dir], check=True)
    twin.configure(f'api = "{twin.address}"')
    return twin


class Gate:
    """A proxy process that stands for a line which breaks at once, and is noticed at both ends."""

    setting = 'proxy = "http://127.0.0.1:7599"'

    def open(self):
        code = "import threading; from rig.proxy import far_proxy; far_proxy(7599, 0); threading.Event().wait()"
        self.process = subprocess.Popen([sys.executable, "-B", "-c", code])

    def shut(self):
        self.process.kill()
        self.process.wait()
