"""People who move files of several pieces with `splitmesh send` and `splitmesh recv`."""

import hashlib
from pathlib import Path
from random import Random
from threading import Event
from time import monotonic, sleep

from clients import FILES, MAX_BODY
from history import File, History
from processes import Office

NO_ANSWER_EXIT = 3


def send(office: Office, to: str, path: Path) -> int:
    """Tries again after no answer, and while a disk or the outbox is full."""
    while True:
        node = office.any_member
        result = node.attempt("send", "--dir", node.folder, "--to", to, "--channel", FILES, "--key", path.name, path)
        is_full = "disk" in result.stderr or "outbox" in result.stderr
        if office.gone or (result.returncode != NO_ANSWER_EXIT and not is_full):
            print(result.stderr if result.returncode else "", end="")
            return result.returncode
        sleep(0.1)


def send_files(office: Office, peers: list[str], history: History, shelf: Path, seed: int, stop: Event) -> None:
    random = Random(f"{seed} files {office.name}")
    while not stop.wait(random.uniform(2, 12)):
        start, to, body = monotonic(), random.choice(peers), random.randbytes(random.randint(MAX_BODY + 1, 20 << 20))
        path = shelf / f"file-{start * 1e6:.0f}"
        path.write_bytes(body)
        status = send(office, to, path)
        path.unlink()
        digest = hashlib.sha256(body).hexdigest()
        history.files_sent.append(File(start, monotonic(), office.name, status, path.name, to, digest))


def save_files(office: Office, history: History, folder: Path, stop: Event) -> None:
    """Goes by the folder, since `recv` prints no file that it saved and then could not collect."""
    while not stop.wait(0.5):
        start, node = monotonic(), office.any_member
        status = node.attempt("recv", "--dir", node.folder, "--channel", FILES, "--out", folder).returncode
        for path in sorted(folder.glob("file-*"), key=lambda path: path.stat().st_mtime_ns):
            name, digest = path.name.partition(".")[0], hashlib.sha256(path.read_bytes()).hexdigest()
            history.files_saved.append(File(start, monotonic(), office.name, status, name, office.name, digest))
            path.unlink()
