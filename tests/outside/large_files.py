"""People who move large files with `splitmesh send` and `splitmesh recv`."""

import hashlib
import json
from pathlib import Path
from random import Random
from threading import Event
from time import monotonic, sleep

from clients import FILES, MAX_BODY, call, report_of
from history import File, History
from processes import Office

NO_ANSWER_EXIT = 3


def send(office: Office, to: str, path: Path) -> tuple[int, str]:
    """Tries again after no answer, and while a disk or the outbox is full. Gives the exit code and the id."""
    while True:
        node = office.any_member
        result = node.attempt("send", "--dir", node.folder, "--to", to, "--channel", FILES, "--key", path.name, path)
        is_full = "disk" in result.stderr or "outbox" in result.stderr
        if office.gone or (result.returncode != NO_ANSWER_EXIT and not is_full):
            print(result.stderr if result.returncode else "", end="")
            return result.returncode, result.stdout.strip()
        sleep(0.1)


def send_files(office: Office, peers: list[str], history: History, shelf: Path, seed: int, stop: Event) -> None:
    random = Random(f"{seed} files {office.name}")
    while not stop.wait(random.uniform(2, 12)):
        start, to, body = monotonic(), random.choice(peers), random.randbytes(random.randint(MAX_BODY + 1, 20 << 20))
        path = shelf / f"file-{start * 1e6:.0f}"
        path.write_bytes(body)
        status, printed = send(office, to, path)
        path.unlink()
        digest = hashlib.sha256(body).hexdigest()
        history.files_sent.append(File(start, monotonic(), office.name, status, path.name, to, digest, printed))


def save_files(office: Office, history: History, folder: Path, stop: Event) -> None:
    """Goes by the folder, since `recv` prints no file that it saved and then could not collect."""
    while not stop.wait(0.5):
        start, node = monotonic(), office.any_member
        status = node.attempt("recv", "--dir", node.folder, "--channel", FILES, "--out", folder, "--again").returncode
        for path in sorted(folder.glob("file-*"), key=lambda path: path.stat().st_mtime_ns):
            name, digest = path.name.partition(".")[0], hashlib.sha256(path.read_bytes()).hexdigest()
            history.files_saved.append(File(start, monotonic(), office.name, status, name, office.name, digest))
            path.unlink()


def note_lost_files(offices: list[Office], history: History, calm: Event, stop: Event) -> None:
    """After a rollback a file may never be saved, and then its sender must say that it is lost."""
    by_name, lost = {office.name: office for office in offices}, set[str]()
    while not stop.wait(1):
        done_with = lost | {file.name for file in history.files_saved}
        for file in (file for file in history.files_sent if calm.is_set() and file.name not in done_with):
            outcome, answer = call(by_name[file.office], "GET", f"/v1/messages/{file.id}")
            if file.id and outcome[3] == 200 and json.loads(answer)["reason"] == "lost_by_recipient":
                history.files_lost.append(report_of(outcome, json.loads(answer)))
                lost.add(file.name)
