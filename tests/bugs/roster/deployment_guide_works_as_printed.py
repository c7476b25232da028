"""Steps 1 to 7 of docs/deployment.md, and its steps for a successor, as printed. Mail must then move, and a new folder
must take no roster without the network's id, nor another network's. An office with no roster must say what to do.

Relays are made and nodes are started on this machine, with no `ssh` or `systemctl`.
"""

import re
import shlex
import subprocess
from pathlib import Path

from rig.deployment import Deployment
from rig.inviting import RECEPTION, is_listening
from rig.program import PROGRAM, cli, spawn
from rig.verdict import need, run, until, within

GUIDE = (Path(__file__).parents[3] / "docs/deployment.md").read_text().replace("\\\n", "")
LINES = "\n".join(re.findall(r"```sh\n(.*?)```", GUIDE, re.S)).splitlines()
OPERATORS = "north", "south", "east", "west"


def arguments(start, words=None, after=""):
    """The guide's first such command below the one that has `after`, with those words in the place of its own."""
    below = LINES[next(at for at, line in enumerate(LINES) if after in line) :]
    line = next(line for line in below if line.startswith(f"splitmesh {start}"))
    return [(words or {}).get(word, word) for word in shlex.split(line.split(" > ")[0], comments=True)[1:]]


def printed(*terms, **options):
    return cli(*arguments(*terms, **options), names_network=False)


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


def joins(line, folder, at_hq, name="Goma"):
    """Step 6, from the office's part on."""
    command = [PROGRAM, *arguments("join", at_hq | {"$OFFICE": folder})]
    join = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print(line, file=join.stdin, flush=True)
    must("delegate approve", at_hq | {"CODE": join.stdout.readline().strip(), "Goma": name})
    need(join.wait(90) == 0, "join failed")


def test():
    net = Deployment()
    words = {"NETWORK_ID": found(net), "/media/stick/secret": str(Path("secret").absolute())}
    Path("secret").write_text("a long secret that lies on a stick")
    Path("secret").chmod(0o600)
    at_hq, new = words | {"$OFFICE": "Headquarters"}, words | {"$OFFICE": "new"}
    must("delegate enrol", {"OFFICE_KEY": key("init office", at_hq)})
    must("delegate first-voters")
    said = cli("office", "--dir", "Headquarters").err
    if "Headquarters/roster" not in said or "roster update" not in said:
        return f"an office with no roster says: {said}"
    must("roster update --dir $OFFICE", at_hq)
    for folder in (*net.all_relays(), "Headquarters"):
        net.start(folder)
    for name in OPERATORS:
        must("roster update --dir operator", {"operator": name}, after="first-voters")
    net.ready("Headquarters")

    delegate = net.key("key", "show", "--dir", "delegate")
    must("init reception", {"/var/lib/splitmesh/reception": "reception", "DELEGATE_KEY": delegate})
    spawn([PROGRAM, "reception", "--dir", "reception"])
    until(is_listening, 30, "the reception does not listen")
    must("delegate reception", {"join.agency.example:7380": RECEPTION})

    def moves(sender):
        net.start(sender)
        net.ready(sender)
        net.send(sender, "Headquarters", sender.encode())
        return within(lambda: net.recv("Headquarters"), 90, 0.5) == sender.encode()

    joins(must("delegate invite"), "Goma", at_hq)
    if not moves("Goma"):
        return "the guide's network moves no mail"

    must("delegate anchor", at_hq)
    must("delegate observer", at_hq)
    if not within(lambda: printed("status --dir $OFFICE --at", at_hq).out.startswith("Goma: "), 90, 1):
        return "headquarters cannot ask an office"

    Path("offices.csv").write_text(re.search(r"```csv\n(.*?)```", GUIDE, re.S)[1])
    must("delegate import")
    must("delegate import --dir delegate offices.csv --invite invitations.csv --office", at_hq)
    name, line, _ = Path("invitations.csv").read_text().splitlines()[2].split(",")
    joins(line, name, at_hq, name)
    if not moves(name):
        return "an office of the spreadsheet moves no mail"

    net.stop("Goma")
    must("delegate revoke", at_hq)
    joins(must("delegate invite", at_hq, after="delegate revoke"), "invited", at_hq)
    if not moves("invited") or must("delegate recovery") != net.cli("key", "recovery", "--dir", "Goma").out:
        return "the invited successor moves no mail, or gets another recovery key"

    net.stop("invited")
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
    if not moves("new"):
        return "the successor moves no mail"


run(test)
