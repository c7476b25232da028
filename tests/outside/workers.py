"""Workers that share one channel of an inbox by claims, under a token that opens only that channel."""

import hashlib
import json
from random import Random
from threading import Event, Lock
from typing import Any

from clients import JOBS, Outcome, Reader, call, entry_of
from history import NO_ANSWER, Call, Claim, Collect, Read, Release, TokenUse
from processes import Office

REINSTATING = Lock()


def reinstate(office: Office) -> None:
    """As its administrator would after a rollback, which suspends the token or loses it."""
    outcome, _ = call(office, "POST", "/v1/tokens/workers/resume")
    if outcome[3] == 204:
        outcome, _ = call(office, "GET", "/v1/token", headers={"Authorization": f"Bearer {office.worker_token}"})
    if outcome[3] in (401, 404):
        call(office, "DELETE", "/v1/tokens/workers")
        scope = json.dumps({"name": "workers", "can": ["read"], "channels": [JOBS]}).encode()
        outcome, answer = call(office, "POST", "/v1/tokens", scope)
        if outcome[3] == 200:
            office.worker_token = json.loads(answer)["token"]


class Worker:
    """Collects only what the office's reader has listed, so that every check of listings holds for jobs too."""

    def __init__(self, name: str, reader: Reader, seed: int) -> None:
        self.reader, self.office, self.history = reader, reader.office, reader.history
        self.random = Random(f"{seed} worker {name}")

    def call(self, method: str, path: str, body: bytes = b"") -> tuple[Outcome, bytes]:
        token, kind = self.office.worker_token, {"Content-Type": "application/json"} if body else {}
        outcome, answer = call(self.office, method, path, body, {"Authorization": f"Bearer {token}"} | kind)
        if outcome[3] != 401:
            return outcome, answer
        # The check of tokens judges that refusal. The request may have taken effect just before it.
        self.history.token_uses.append(TokenUse(*outcome, False))
        with REINSTATING:
            if token == self.office.worker_token:
                reinstate(self.office)
        return (*outcome[:3], NO_ANSWER), b""

    def run(self, hurry: Event, stop: Event) -> None:
        while not stop.wait(0.05):
            lease_s, limit = self.random.randint(1, 3), self.random.choice([1, 5, 100])
            count = self.random.choice([0, 0, 2, 3])
            part = [self.random.randrange(count), count] if count else None
            query = f"part={part[0]}/{count}" if part else "wait_s=1"
            outcome, answer = self.call("POST", f"/v1/inbox/claim?limit={limit}&lease_s={lease_s}&{query}")
            rows = json.loads(answer)["messages"] if outcome[3] == 200 else []
            self.history.claims.append(Claim(*outcome, [entry_of(self.office, row) for row in rows], lease_s, part))
            if rows and self.random.random() < 0.05:
                for sender in dict.fromkeys(row["from"] for row in rows):
                    self.release([row for row in rows if row["from"] == sender])
                continue
            for row in rows:
                dies = not hurry.is_set() and self.random.random() < 0.03
                if dies or not self.handle(row["id"], stop):
                    break
            if self.random.random() < 0.1 and (others := self.reader.in_hand):
                outcome, _ = self.call(self.random.choice(["GET", "DELETE"]), f"/v1/inbox/{others[0]}")
                self.history.out_of_scope.append(Call(*outcome))

    def release(self, rows: list[dict[str, Any]]) -> None:
        ids, attempts, claim = [row["id"] for row in rows], rows[0]["attempts"], rows[0]["claim"]
        outcome, _ = self.call("POST", f"/v1/inbox/release?claim={claim}", json.dumps({"ids": ids}).encode())
        self.history.releases.append(Release(*outcome, ids, attempts))

    def handle(self, message: str, stop: Event) -> bool:
        for _ in range(50):
            if message in self.reader.jobs_seen or stop.wait(0.02):
                break
        if message not in self.reader.jobs_seen:
            return False
        outcome, body = self.call("GET", f"/v1/inbox/{message}")
        self.history.reads.append(Read(*outcome, message, hashlib.sha256(body).hexdigest()))
        if outcome[3] == 200:
            outcome, _ = self.call("DELETE", f"/v1/inbox/{message}")
            self.history.collects.append(Collect(*outcome, [message]))
        return outcome[3] == 204


def workers_of(reader: Reader, count: int, seed: int) -> list[Worker]:
    office, reader.has_workers = reader.office, True
    if not office.worker_token:
        node = office.any_member
        scope = ("--can", "read", "--channel", JOBS)
        office.worker_token = node.run("token", "create", "--dir", node.folder, "workers", *scope).strip()
    return [Worker(f"{office.name}.{number}", reader, seed) for number in range(count)]
