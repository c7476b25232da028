"""Numbered messages from one office to another, whose clients try every member: a pulse to time, or a flood."""

import json
from collections import Counter
from collections.abc import Callable
from io import BytesIO
from queue import Empty, Queue
from threading import Event, Thread
from time import monotonic, sleep

from clients import BOUNDARY, STREAM, call
from history import NO_SERVICE, History, Stretch
from processes import Node, Office

PULSE, FLOOD = STREAM + "pulse", STREAM + "flood"
BATCH = {PULSE: 1, FLOOD: 200}
GAP_S = 0.1
HEDGE_S = {PULSE: 0.2, FLOOD: 2}
MOST_UNREAD = 3000


def body_of(number: int) -> bytes:
    return b"%15d," % number * 256


class Hedged:
    """Stays with the member that last answered first. When that fails or is slow, it asks them all."""

    def __init__(self, office: Office, hedge_s: float) -> None:
        self.office, self.hedge_s, self.favourite = office, hedge_s, office.any_member
        self.refusals: Counter[int] = Counter()  # By status.

    def insist(self, method: str, path: str, body: bytes, headers: dict[str, str]) -> bytes | None:
        answers: Queue[tuple[Node, int, bytes]] = Queue()

        def ask(member: Node) -> None:
            (*_, status), answer = call(member, method, path, body, headers)
            answers.put((member, status, answer))

        asked: set[Node] = set()
        wanted = {self.favourite}
        while not self.office.gone:
            for member in wanted - asked:
                Thread(target=ask, args=(member,), daemon=True).start()
            asked |= wanted
            try:
                member, status, answer = answers.get(timeout=self.hedge_s)
                if 200 <= status < 300:
                    self.favourite = member
                    return answer
                asked.remove(member)
                if status not in NO_SERVICE:
                    self.refusals[status] += 1
                    sleep(GAP_S)
            except Empty:
                pass
            wanted = set(self.office.members)
        return None


class Stream:
    def __init__(self, sender: Office, recipient: Office, channel: str, history: History) -> None:
        self.sender, self.recipient, self.channel, self.history = sender, recipient, channel, history
        self.sent = self.read = 0

    def note(self, record: Callable[[Stretch], None], start: float, first: int, count: int) -> None:
        record(Stretch(start, monotonic(), self.sender.name, self.recipient.name, self.channel, first, count))

    def write(self, stop: Event) -> None:
        client, count = Hedged(self.sender, HEDGE_S[self.channel]), BATCH[self.channel]
        head = f'--{BOUNDARY}\r\nContent-Disposition: form-data; name="{self.recipient.name}"\r\n'
        head += f"Channel: {self.channel}\r\n\r\n"
        while not stop.wait(GAP_S):
            if self.sent - self.read > MOST_UNREAD:
                sleep(0.01)
                continue
            parts = (head.encode() + body_of(number) + b"\r\n" for number in range(self.sent, self.sent + count))
            body, start = b"".join([*parts, f"--{BOUNDARY}--\r\n".encode()]), monotonic()
            key = f"{self.channel} {self.recipient.name} {self.sent}"
            headers = {"Content-Type": f"multipart/form-data; boundary={BOUNDARY}", "Idempotency-Key": key}
            if client.insist("POST", "/v1/batch", body, headers):
                self.note(self.history.streamed.append, start, self.sent, count)
                self.sent += count

    def take(self, stop: Event) -> None:
        client = Hedged(self.recipient, HEDGE_S[self.channel])
        path = f"/v1/inbox/bodies?channel={self.channel}&from={self.sender.name}&limit=1000"
        while not stop.wait(0.05):
            start, answer = monotonic(), BytesIO(client.insist("GET", path, b"", {}) or b"")
            ids: list[str] = []
            stretches: list[list[int]] = []
            while line := answer.readline():
                row = json.loads(line)
                body = answer.read(row["bytes"])
                number = int(body[:15]) if body[:15].strip().isdigit() and body == body_of(int(body[:15])) else -1
                ids.append(row["id"])
                if not stretches or sum(stretches[-1]) != number:
                    stretches.append([number, 0])
                stretches[-1][1] += 1
            for first, count in stretches:
                self.note(self.history.taken.append, start, first, count)
            if ids:
                body = json.dumps({"ids": ids}).encode()
                client.insist("POST", "/v1/collect", body, {"Content-Type": "application/json"})
                self.read += len(ids)
