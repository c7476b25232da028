"""A plain office or one member, with a client for its API."""

import copy
import hashlib
import http.client
import json
import os
import time
import tomllib
from collections import Counter
from pathlib import Path

from .node import Node
from .program import PROGRAM, must
from .verdict import need, until

MIB = 1 << 20


def digest(body):
    return hashlib.sha256(body).hexdigest()


def request(address, token, method, path, body=None, headers=None, timeout=30):
    """The status and the body. Status 0 stands for no whole answer."""
    if isinstance(body, dict):
        body = json.dumps(body).encode()
    link = http.client.HTTPConnection(address, timeout=timeout)
    try:
        link.request(method, path, body, {"Authorization": f"Bearer {token}"} | (headers or {}))
        answer = link.getresponse()
        return answer.status, answer.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        link.close()


def is_mailbox_sound(status):
    """An office that is stopped before it has published its mailbox gets no held mail."""
    return status and not (status.get("mailbox") or {}).get("problem")


def letter(**fields):
    """A draft as the staff page saves it."""
    empty = {"to": [], "subject": "", "text": "", "channel": None, "files": []}
    return empty | {"urgent": False, "bulletin": False, "replaces": None} | fields


class Office(Node):
    verb = "office"

    def __init__(self, name, folder, api, token, logs, pid=None):
        super().__init__(folder, logs, pid)
        self.name, self.address, self.token = name, api.removeprefix("http://").rstrip("/"), token
        self.members = [self]

    def __str__(self):
        return self.name

    def at(self, folder, api=None):
        """This office in another folder: a new member, a successor or a copy."""
        return Office(self.name, folder, api or self.address, self.token, self.log.parent)

    def scoped(self, name, *flags, program=PROGRAM):
        """The office as seen through a new scoped token."""
        seen = copy.copy(self)
        seen.token = must("token", "create", "--dir", self.dir, name, *flags, program=program)
        return seen

    def resumed(self, name, *flags):
        """The office as seen through a suspended token that is given a new secret and this scope."""
        seen = copy.copy(self)
        seen.token = must("token", "resume", "--dir", self.dir, name, *flags)
        return seen

    def tokens(self):
        """Whether each is suspended, by name."""
        listed = map(json.loads, must("token", "list", "--dir", self.dir, "--json").splitlines())
        return {token["name"]: token.get("suspended", False) for token in listed}

    def call(self, method, path, body=None, headers=None, token=None, timeout=30, **more_headers):
        headers = (headers or {}) | {name.replace("_", "-"): value for name, value in more_headers.items()}
        return request(self.address, token or self.token, method, path, body, headers, timeout)

    def json(self, method, path, body=None, **more):
        """The answer to a request that has to succeed."""
        status, answer = self.call(method, path, body, **more)
        need(200 <= status < 300, f"{method} {path} gave {status} {answer[:200]!r}")
        return json.loads(answer) if answer else None

    def get(self, path, **more):
        """Empty if the office does not answer with 200."""
        status, answer = self.call("GET", path, **more)
        return json.loads(answer) if status == 200 else {}

    def serves(self):
        return self.call("GET", "/healthz", timeout=5)[0] == 200

    def can_send(self):
        return self.get("/v1/status", timeout=5).get("can_send")

    def ready(self):
        until(self.can_send, 60, f"{self.dir.name} cannot send")
        until(lambda: is_mailbox_sound(self.get("/v1/status")), 60, f"{self.dir.name} has not published its mailbox")

    def start(self, program=None, **env):
        process = self.launch(program, **env)
        until(self.serves, 60, f"{self.dir.name} did not start")
        return process

    def restart(self, *settings):
        self.stop()
        self.configure(*settings)
        self.start()

    def lose_memory(self):
        """What a reboot takes from a stopped member."""
        seat = tomllib.loads((self.dir / "member.toml").read_text())
        Path(f"/dev/shm/splitmesh-{seat['group']}-{seat['member']}").unlink(missing_ok=True)

    def metric(self, name):
        lines = self.call("GET", "/metrics")[1].decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(f"splitmesh_{name}"))

    def send(self, to, body, query="", **more):
        return self.json("POST", f"/v1/messages?to={to}{query}", body, **more)["id"]

    def try_send(self, to, body, query=""):
        """The id, or None. Its key makes it safe to repeat."""
        status, answer = self.call("POST", f"/v1/messages?to={to}{query}", body, Idempotency_Key=digest(body))
        return json.loads(answer)["id"] if status == 202 else None

    def send_unchecked(self, to, body, **more):
        """A keyed send to an office of `up`, by its id. Nothing then reads the key before the commit does."""
        id = str(int(to.name.removeprefix("office-")) - 1)
        return self.call("POST", f"/v1/messages?to={to}", body, Idempotency_Key=digest(body), Recipient_Id=id, **more)

    def insist(self, to, body, query=""):
        return until(lambda: self.try_send(to, body, query), 30, "a send was not accepted")

    def batch(self, to, parts, query=""):
        """Sends (headers, body) parts, and gives their ids."""
        edge, form = os.urandom(16).hex(), []
        for headers, body in parts:
            lines = [f"--{edge}", 'Content-Disposition: form-data; name="m"', *map(": ".join, headers.items())]
            form += ["\r\n".join([*lines, "", ""]).encode(), body, b"\r\n"]
        form, kind = b"".join(form) + f"--{edge}--\r\n".encode(), f"multipart/form-data; boundary={edge}"
        answer = self.json("POST", f"/v1/batch?to={to}{query}", form, timeout=60, Content_Type=kind)
        return [message["id"] for message in answer["messages"]]

    def draft(self, to, id, text, files=()):
        """Saves the first version of a letter."""
        fields = letter(to=[to.name], subject="s", text=text, channel="default", files=list(files))
        self.json("PUT", f"/v1/mail/{id}", {"letter": fields, "version": {"editor": "e", "count": 1}, "based_on": None})

    def message(self, id):
        return self.get(f"/v1/messages/{id}")

    def state(self, id):
        return self.message(id).get("state", "")

    def await_state(self, id, state):
        until(lambda: self.state(id) == state, 60, f"a message never read `{state}`", 0.02)

    def await_collected(self, ids):
        """Each receipt is sent once, by any relay, so word of the last can come seconds before that of the others."""

        def have_all():
            uncollected = self.get("/v1/messages?state=delivered&limit=10000").get("messages")
            return uncollected is not None and {it["id"] for it in uncollected}.isdisjoint(ids)

        self.await_state(ids[-1], "collected")
        until(have_all, 60, "some messages never read `collected`")

    def fate(self, id):
        message = self.message(id)
        return message.get("state"), message.get("reason")

    def fates(self, ids):
        return dict(Counter(map(self.fate, ids)))

    def inbox(self, query=""):
        return self.get(f"/v1/inbox{query}").get("messages", [])

    def collect(self, *ids):
        return self.call("POST", "/v1/collect", {"ids": ids})[0]

    def drain(self):
        """Collects the whole inbox unread, and gives the ids."""
        ids = [entry["id"] for entry in self.inbox()]
        need(not ids or self.collect(*ids) == 204, "collecting did not give 204")
        return ids

    def take(self, count, seconds):
        """Reads and collects until it has `count` messages or the time is up. Gives their ids and bodies."""
        got, end = [], time.monotonic() + seconds
        while len(got) < count and time.monotonic() < end:
            for entry in self.inbox("?wait_s=1"):
                got.append((entry["id"], self.call("GET", f"/v1/inbox/{entry['id']}")[1]))
                self.json("DELETE", f"/v1/inbox/{entry['id']}")
        return got

    def read_as_documented(self):
        """One round of the reader in docs/api.md. Gives the ids and bodies that it took."""
        status, rest = self.call("GET", "/v1/inbox/bodies?limit=1000&wait_s=1")
        got = []
        while status == 200 and rest:
            line, _, rest = rest.partition(b"\n")
            entry = json.loads(line)
            got.append((entry["id"], rest[: entry["bytes"]]))
            rest = rest[entry["bytes"] :]
        if got:
            self.collect(*(id for id, _ in got))
        return got

    def greet(self, sender):
        """Takes one note from the sender, so that their first contact is over."""
        self.ready()
        sender.ready()
        id = sender.send(self, b"hello")
        need(self.take(1, 30), "no first contact")
        until(lambda: sender.state(id) == "collected", 30, "the sender did not hear of the collect")
        time.sleep(2)

    def use_mailbox(self, mailbox, sender):
        """Names a mailbox, and stops once the sender has had a note held there and taken."""
        self.restart(f'mailbox = "{mailbox}"')
        self.greet(sender)
        self.stop()
        id = sender.send(self, b"held")
        sender.await_state(id, "held")
        self.start()
        need(self.take(1, 60), "held mail did not arrive")
        sender.await_state(id, "collected")
        self.stop()
