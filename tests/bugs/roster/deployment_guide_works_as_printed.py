"""Steps 1 to 4 of docs/deployment.md, and its steps for a successor, as printed. Mail must then move, and a new folder
must take no roster without the network's id, nor another network's. An office with no roster must say what to do.

Relays are made and nodes are started on this machine, with no `ssh` or `systemctl`.
"""

import re
import shlex
from pathlib import Path

from rig.deployment import Deployment
from rig.program import cli
from rig.verdict import need, run, within

GUIDE = (Path(__file__).parents[3] / "docs/deployment.md").read_text().replace("\\\n", "")
LINES = "\n".join(re.findall(r"```sh\n(.*?)```", GUIDE, re.S)).splitlines()
OPERATORS = "north", "south", "east", "west"


def printed(start, words=None, after=""):
    """Runs the guide's first such command below the one that has `after`, with those words in the place of its own."""
    below = LINES[next(at for at, line in enumerate(LINES) if after in line) :]
    line = next(line for line in below if line.startswith(f"splitmesh {start}"))
    args = [(words or {}).get(word, word) for word in shlex.split(line, comments=True)[1:]]
    return cli(*args, names_network=False)


def must(*terms, **options):
    done = printed(*terms, **options)
    need(done.returncode == 0, f"{done.args} exited {done.returncode}: {done.err}")
    return done.out


def key(*terms):
    return re.search(r"[0-9a-f]{64}-[0-9a-f]{8}", must(*terms))[0]


def found(net):
    """Steps 1 to 3. Gives the network's id."""
    must("network create", {"ROOT_KEY": key("key new --dir root"), "DELEGATE_KEY": key("key new --dir delegate")})
    for name in OPERATORS:
        own = {"north": name, "OPERATOR_KEY": key("key new --dir operator", {"operator": name})}
        must("network add-operator", own | {"relays.north.example:7400": "127.0.0.1:7401"})
    # A person would answer its question at a terminal.
    said = net.cli("network", "sign", "agency.roster", "--dir", "root", "--yes").out
    network = net.json("roster", "show", "agency.roster")["network"]
    need(network in said, "`network sign` does not show the id")
    must("roster update --dir delegate agency", {"NETWORK_ID": network})
    for name in OPERATORS:
        must("roster update --dir operator", {"operator": name, "NETWORK_ID": network})
        net.relays[name] = [f"{name}-r{number}" for number in range(12)]
        for relay in net.relays[name]:
            net.cli("operator", "add", "--dir", name, "--relay-dir", relay, "--address", net.address(), "--site=africa")
        words = {"operator": name, "north.roster": f"{name}.roster"}
        must("roster export --dir operator", words)
        must("roster update --dir delegate north", words)
    return network


def test():
    net = Deployment()
    words = {"NETWORK_ID": found(net), "/media/stick/secret": str(Path("secret").absolute())}
    Path("secret").write_text("a long secret that lies on a stick")
    Path("secret").chmod(0o600)
    for name in "Headquarters", "Goma":
        own = words | {"$OFFICE": name, "Goma": name}
        must("delegate enrol", own | {"OFFICE_KEY": key("init office", own)})
        if name == "Headquarters":
            must("delegate first-voters")
            said = cli("office", "--dir", name).err
            if f"{name}/roster" not in said or "roster update" not in said:
                return f"an office with no roster says: {said}"
        must("roster update --dir $OFFICE", own)
    for folder in (*net.all_relays(), "Headquarters", "Goma"):
        net.start(folder)

    def moves(sender):
        net.ready(sender)
        net.send(sender, "Headquarters", sender.encode())
        return within(lambda: net.recv("Headquarters"), 90, 0.5) == sender.encode()

    if not moves("Goma"):
        return "the guide's network moves no mail"

    net.stop("Goma")
    at_hq, new = words | {"$OFFICE": "Headquarters"}, words | {"$OFFICE": "new"}
    must("delegate revoke", at_hq)
    must("delegate succeed", at_hq | {"NEW_KEY": key("init office", new)})
    signers = (f"--{role}={net.key('key', 'new', '--dir', f'other-{role}')}" for role in ("root", "delegate"))
    net.cli("network", "create", "other.roster", "--name", "Agency", *signers)
    net.cli("network", "sign", "other.roster", "--dir", "other-root", "--yes")
    said = printed("roster update", new | {"agency.roster": "other.roster"}, after="delegate succeed").err
    said += cli("roster", "update", "--dir", "new", "other.roster", names_network=False, show=True).err
    if net.json("roster", "show", "other.roster")["network"] in said:
        return "the refusal hands over the id that would make it pass"
    if Path("new/roster").exists():
        return "the successor has joined another network"
    must("roster update", new, after="delegate succeed")
    net.start("new")
    if not moves("new"):
        return "the successor moves no mail"


run(test)
