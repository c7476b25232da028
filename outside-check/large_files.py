"""People who move files of several pieces with `splitmesh send` and `splitmesh recv`."""

import hashlib
import json
from pathlib import Path
from random import Random
from threading import Event
from time import monotonic

from clients import FILES, MAX_BODY
from history import File, History
from processes import Node

NO_ANSWER_EXIT = 3


def send_files(office: Node, peers: list[str], history: History, shelf: Path, seed: int, stop: Event) -> None:
    random = Random(f"{seed} files {office.name}")
    while not stop.wait(random.uniform(2, 12)):
        start, to, body = monotonic(), random.choice(peers), random.randbytes(random.randint(MAX_BODY + 1, 20 << 20))
        path = shelf / f"file-{start}"
        path.write_bytes(body)
        send = ("send", "--dir", office.folder, "--to", to, "--channel", FILES, "--key", path.name, path)
        while (status := office.attempt(*send).returncode) == NO_ANSWER_EXIT and not office.gone:
            pass
        path.unlink()
        digest = hashlib.sha256(body).hexdigest()
        history.files_sent.append(File(start, monotonic(), office.name, status, path.name, to, digest))


def save_files(office: Node, history: History, shelf: Path, stop: Event) -> None:
    folder = shelf / f"{office.name}.saved"
    while not stop.wait(0.5):
        start = monotonic()
        result = office.attempt("recv", "--dir", office.folder, "--channel", FILES, "--out", folder, "--json")
        for line in result.stdout.splitlines():
            path = Path(json.loads(line)["path"])
            digest = hashlib.sha256(path.read_bytes()).hexdigest()
            history.files_saved.append(File(start, monotonic(), office.name, 0, path.name, office.name, digest))
            path.unlink()
