"""What the clients sent and were told, and which faults struck. Times are monotonic seconds."""

import json
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from time import monotonic, time
from typing import Any

NO_ANSWER = 0  # Or the answer `outcome_unknown`.
CUT_SHORT = -1  # The client hung up before the end of its own body.
TIMED_OUT = -2
NOT_SENT = -3  # The connection was refused.
NO_SERVICE = (NO_ANSWER, NOT_SENT, 503)
UNIX_AT_ZERO = time() - monotonic()


@dataclass
class Call:
    start: float
    end: float
    office: str
    status: int


@dataclass
class Part:
    name: str  # Unique, and sent as the file name: it identifies even an empty or unanswered message.
    to: str
    sha256: str
    size: int
    content_type: str
    deadline_s: int | None
    channel: str = "default"
    priority: str = "normal"
    subject: str | None = None


@dataclass
class Send(Call):
    parts: list[Part]
    key: str | None
    ids: list[str]
    must_refuse: int | None = None  # The status that a deliberately bad request has earned.
    bulletin: bool = False  # Its ids come from its report, and are empty if the sender then knew of none.


@dataclass
class Report(Call):
    """A sender's word on one message. The state is `unknown` for a 404."""

    id: str
    state: str
    reason: str | None = None
    maybe_delivered: bool = False
    exposure: list[int] | None = None  # z, k, worst coalition
    final: bool = False
    to: str | None = None
    size: int | None = None


@dataclass
class Audit(Call):
    ledgers: dict[str, str]  # For each id, a hash of its sharing, shape and ledger.
    final: bool = False


@dataclass
class Cancel(Call):
    id: str
    state: str | None


@dataclass
class Entry:
    id: str
    sender: str
    name: str
    size: int
    content_type: str
    redelivered: bool
    channel: str = "default"
    priority: str = "normal"
    subject: str | None = None
    sent_at: float | None = None
    received_at: float | None = None
    alarm: bool = False  # `damaged` or `sender_revoked`
    attempts: int | None = None  # Only in a claim.


@dataclass
class Listing(Call):
    entries: list[Entry]
    after_cursor: bool
    to_the_end: bool  # No limit cut it short.


@dataclass
class Claim(Call):
    entries: list[Entry]
    lease_s: int
    part: list[int] | None = None  # Which, and of how many.


@dataclass
class Release(Call):
    ids: list[str]
    attempts: int


@dataclass
class Sweep(Call):
    """A whole inbox, listed part by part."""

    parts: list[dict[str, str]]  # For each part, the sender of each id.


@dataclass
class File(Call):
    """A large file, from the first `send` to the one that ended with `status`; or as `recv` saved it."""

    name: str
    to: str
    sha256: str
    id: str = ""  # As `send` printed it.


@dataclass
class Read(Call):
    id: str
    sha256: str


@dataclass
class Collect(Call):
    ids: list[str]


@dataclass
class TokenUse(Call):
    is_revoked: bool  # Before this call began, the command that made or revoked the token had succeeded.


@dataclass
class Alert(Call):
    """A warning in an office's status, when it was first seen."""

    kind: str
    message: str


@dataclass
class Gauges(Call):
    """Figures from an office's status. No check reads them: they are for tracing a breach."""

    values: dict[str, Any]


@dataclass
class Stretch:
    """Consecutive numbers of a stream, from the first try to send them until the 202; or as one answer showed them."""

    start: float
    end: float
    sender: str
    to: str
    channel: str
    first: int  # Negative if its bytes were wrong.
    count: int


@dataclass
class Fault:
    """`clean_stop`, `restart`, `rollback`, `revival` and `crash` happen at `end`. A rollback undoes all since `start`.

    A `revival` is a rollback that also brings back what an earlier one undid, as it was by `start`.
    `plain_text` is mail that was found in the clear on a disk or in a backup.
    An office runs the released binary from `start` to `end` of a `release`.
    `residue` is content that was still on a disk after all mail had gone.
    A `copy_back` is a rollback by hand, and an office names a mailbox from the `end` of its first `mailbox`.
    An office is `down` from `start` to `end`, and has `tight` limits on its outbox between them.
    One that `drops_spares` runs with `spares_give_way` between them.
    One that `holds_mail` is a mailbox. One that is `emptied` said, after the last fault, that its outbox held nothing.
    One that `can_send` last said so at `end`, with no safe plan since `start`. A slot is `jamming` from `start` on.
    An `outage` may have restarted its office at any time from `start` to `end`. Offices on `shifts` take turns.
    A member is named as `office-5#2`, so its faults excuse nothing that its office does.
    """

    kind: str
    node: str
    start: float
    end: float

    @property
    def office(self) -> str:
        return self.node.partition("#")[0]


@dataclass
class History:
    sends: list[Send] = field(default_factory=list)
    reports: list[Report] = field(default_factory=list)
    cancels: list[Cancel] = field(default_factory=list)
    listings: list[Listing] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    collects: list[Collect] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    audits: list[Audit] = field(default_factory=list)
    claims: list[Claim] = field(default_factory=list)
    out_of_scope: list[Call] = field(default_factory=list)
    files_sent: list[File] = field(default_factory=list)
    files_saved: list[File] = field(default_factory=list)
    token_uses: list[TokenUse] = field(default_factory=list)
    alerts: list[Alert] = field(default_factory=list)
    streamed: list[Stretch] = field(default_factory=list)
    taken: list[Stretch] = field(default_factory=list)
    sweeps: list[Sweep] = field(default_factory=list)
    releases: list[Release] = field(default_factory=list)
    files_lost: list[Report] = field(default_factory=list)
    gauges: list[Gauges] = field(default_factory=list)
    most_added_wait_s: float | None = None
    most_wait_s: float = 60
    unix_at_zero: float = UNIX_AT_ZERO

    def add_faults(self, path: Path) -> None:
        """Faults that someone else struck, one JSON object a line, in Unix time."""
        for fault in (Fault(**json.loads(line)) for line in path.read_text().splitlines()):
            self.faults.append(replace(fault, start=fault.start - self.unix_at_zero, end=fault.end - self.unix_at_zero))

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)))

    @staticmethod
    def load(path: Path) -> "History":
        raw: dict[str, Any] = json.loads(path.read_text())
        for send in raw["sends"]:
            send["parts"] = [Part(**part) for part in send["parts"]]
        for listing in raw["listings"] + raw["claims"]:
            listing["entries"] = [Entry(**entry) for entry in listing["entries"]]
        return History(
            [Send(**row) for row in raw["sends"]],
            [Report(**row) for row in raw["reports"]],
            [Cancel(**row) for row in raw["cancels"]],
            [Listing(**row) for row in raw["listings"]],
            [Read(**row) for row in raw["reads"]],
            [Collect(**row) for row in raw["collects"]],
            [Fault(**row) for row in raw["faults"]],
            [Audit(**row) for row in raw["audits"]],
            [Claim(**row) for row in raw["claims"]],
            [Call(**row) for row in raw["out_of_scope"]],
            [File(**row) for row in raw["files_sent"]],
            [File(**row) for row in raw["files_saved"]],
            [TokenUse(**row) for row in raw["token_uses"]],
            [Alert(**row) for row in raw["alerts"]],
            [Stretch(**row) for row in raw["streamed"]],
            [Stretch(**row) for row in raw["taken"]],
            [Sweep(**row) for row in raw["sweeps"]],
            [Release(**row) for row in raw["releases"]],
            [Report(**row) for row in raw["files_lost"]],
            [Gauges(**row) for row in raw["gauges"]],
            raw["most_added_wait_s"],
            raw["most_wait_s"],
            raw["unix_at_zero"],
        )
