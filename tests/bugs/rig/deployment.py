"""A small network that is set up as docs/deployment.md says. A node's name is its folder in the current one."""

import json
import os
import re
import signal
from pathlib import Path
from urllib.parse import urlencode

from .first_voters import printed_step
from .node import configure
from .office import is_mailbox_sound, request
from .program import PROGRAM, cli, spawn
from .verdict import need, until


class Deployment:
    def __init__(self):
        self.processes, self.port, self.relays = {}, 7400, {}
        # By folder, a command such as `nsenter` under which all its commands run.
        self.prefix = {}
        self.has_begun = False

    def cli(self, *args, must=True, **options):
        """The network's first enrolment is followed by the step that it prints."""
        prefix = next((self.prefix[arg] for arg in args if arg in self.prefix), [])
        done = cli(*args, prefix=prefix, **options)
        need(not must or done.returncode == 0, f"{args} exited {done.returncode}: {done.out} {done.err}")
        if args[:2] in (("delegate", "enrol"), ("delegate", "import")) and done.returncode == 0 and not self.has_begun:
            self.has_begun = True
            if step := printed_step(done.err):
                self.cli(*step, **options)
        return done

    def json(self, *args):
        return json.loads(self.cli(*args, "--json", must=False).out or "{}")

    def key(self, *args):
        return re.search(r"[0-9a-f]{64}-[0-9a-f]{8}", self.cli(*args).out)[0]

    def address(self, host="127.0.0.1"):
        self.port += 1
        return f"{host}:{self.port}"

    def found(self, operators=("north", "south", "east"), each=6, policy=(2, 1), host=lambda _: "127.0.0.1"):
        """Makes the root, the delegate, the operators and their relays. `policy` is spies and jammers."""
        keys = {folder: self.key("key", "new", "--dir", folder) for folder in ("root", "delegate", *operators)}
        signers = "--root", keys["root"], "--delegate", keys["delegate"]
        self.cli("network", "create", "net.roster", "--name", "T", *signers)
        for operator in operators:
            self.cli("network", "add-operator", "net.roster", operator, "--key", keys[operator], "--slots", each)
        if policy:
            self.cli("network", "set-policy", "net.roster", "--spies", policy[0], "--jammers", policy[1])
        self.cli("network", "sign", "net.roster", "--dir", "root", "--yes")
        for folder in ("delegate", *operators):
            self.cli("roster", "update", "--dir", folder, "net.roster")
        for operator in operators:
            self.relays[operator] = [f"{operator}-r{number}" for number in range(each)]
            for folder in self.relays[operator]:
                address = self.address(host(operator))
                self.cli("operator", "add", "--dir", operator, "--relay-dir", folder, "--address", address)
            self.cli("roster", "update", "--dir", "delegate", operator)

    def all_relays(self):
        return sum(self.relays.values(), [])

    def init_office(self, folder):
        key = self.key("init", "office", "--dir", folder)
        configure(folder, f'api = "{self.address()}"')
        return key

    def enrol(self, name, *more, delegate="delegate", show=False):
        self.cli("delegate", "enrol", "--dir", delegate, name, "--key", self.init_office(name), *more, show=show)
        self.cli("roster", "update", "--dir", name, delegate)

    def name_anchor(self, name, *more):
        return self.cli("delegate", "anchor", "--dir", "delegate", name, *more, show=True, timeout=200)

    def is_on_duty(self, folder):
        status = self.status(folder)
        return (
            "margin" in status and status["margin"]["anchor"] == status["name"] and status["margin"]["anchor_vouches"]
        )

    def on_duty(self, folder):
        until(lambda: self.is_on_duty(folder), 60, f"{folder} has not taken up the anchor's duty", 0.2)

    def import_absent_offices(self, count, *more):
        Path("offices.csv").write_text("name,key\n" + "".join(f"Camp {n},{any_key()}\n" for n in range(count)))
        self.cli("delegate", "import", "--dir", "delegate", *more, "offices.csv")

    def draft_rotation(self, draft, *terms, folder="new-delegate"):
        """Has the root appoint a new delegate key, on an earlier export, and gives that key the file."""
        key = self.key("key", "new", "--dir", folder)
        self.cli("network", "rotate-delegate", draft, "--key", key, *terms, show=True)
        self.cli("network", "sign", draft, "--dir", "root", "--yes")
        self.cli("roster", "update", "--dir", folder, draft)

    def rotate(self, draft, *terms, folder="new-delegate", through="HQ"):
        """The same, and hands it to an office."""
        self.draft_rotation(draft, *terms, folder=folder)
        return self.cli("roster", "update", "--dir", through, draft, show=True, timeout=200)

    def revoke_unpublished(self, *args):
        done = self.cli("delegate", "revoke", *args, must=False, show=True)
        need(done.returncode == 5, f"a revocation that is not published exited {done.returncode}: {done.err}")

    def start(self, folder):
        verb = "relay" if folder in self.all_relays() else "office"
        with open(f"{folder}.log", "ab") as log:
            command = [*self.prefix.get(folder, []), PROGRAM, verb, "--dir", folder]
            self.processes[folder] = spawn(command, stdout=log, stderr=log)

    def stop(self, folder, how=signal.SIGTERM):
        process = self.processes.pop(folder)
        process.send_signal(how)
        process.wait(30)

    def status(self, folder):
        return self.json("status", "--dir", folder)

    def ready(self, folder):
        until(lambda: self.status(folder).get("rules_confirmed"), 60, f"{folder} did not confirm its rules", 0.2)
        until(lambda: is_mailbox_sound(self.status(folder)), 60, f"{folder} has not published its mailbox", 0.2)

    def run(self, *offices):
        """Starts all relays, and these offices."""
        for folder in (*self.all_relays(), *offices):
            self.cli("roster", "update", "--dir", folder, "delegate")
            self.start(folder)
        for folder in offices:
            self.ready(folder)

    def grow(self, office, count=3):
        """Makes a running office one of `count` members, and gives their folders."""
        members = [office]
        for number in range(2, count + 1):
            members.append(f"{office}{number}")
            own = ["--own-address", self.address()] if number == 2 else []
            addresses = "--address", self.address(), "--api", self.address()
            self.cli("member", "add", "--dir", office, *own, *addresses, "--out", members[-1])
            self.start(members[-1])

        def is_whole():
            spare = self.json("member", "list", "--dir", office).get("failures_to_spare")
            return spare == (count - 1) // 2 and all(api(member, "GET", "/healthz")[0] == 200 for member in members)

        until(is_whole, 60, "the members do not serve", 0.2)
        return members

    def send(self, folder, to, body):
        return self.cli("send", "--dir", folder, "--to", to, given=body).out.split()[0]

    def message(self, folder, id):
        return self.json("status", "--dir", folder, id)

    def recv(self, folder):
        done = self.cli("recv", "--dir", folder, must=False)
        return done.stdout if done.returncode == 0 else None

    def office_in(self, folder, name):
        """That office's entry in the roster of that folder."""
        return next((it for it in self.json("roster", "show", folder).get("offices", []) if it["name"] == name), None)


def any_key():
    """A random point on Ed25519's curve."""
    prime = 2**255 - 19
    while True:
        y = int.from_bytes(os.urandom(31))
        if pow((y * y - 1) * 121666 * (121666 - 121665 * y * y), prime // 2, prime) == 1:
            return y.to_bytes(32, "little").hex()


def api(folder, method, path, body=None, headers=None):
    """The status and the body, which is parsed if it is a JSON object."""
    address = re.search(r'^api = "(.*)"', Path(folder, "settings.toml").read_text(), re.M)[1]
    status, answer = request(address, Path(folder, "token").read_text().strip(), method, path, body, headers)
    return status, json.loads(answer) if answer.startswith(b"{") else answer


def post(folder, to, body, key=None):
    return api(folder, "POST", f"/v1/messages?{urlencode({'to': to})}", body, {"Idempotency-Key": key} if key else {})


def state(folder, id):
    status, it = api(folder, "GET", f"/v1/messages/{id}")
    return (it["state"], it["reason"], it.get("maybe_delivered", False)) if status == 200 else (status, it, None)


def inbox(folder):
    status, answer = api(folder, "GET", "/v1/inbox")
    return answer["messages"] if status == 200 else []
