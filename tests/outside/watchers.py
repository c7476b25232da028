"""An administrator, who reads each office's warnings and backlog, and makes and revokes tokens."""

import json
from itertools import count, cycle
from random import Random
from threading import Event

from clients import call, list_outbox
from history import Alert, Gauges, History, TokenUse
from processes import Office
from waits import MOVING

GAUGES = ("links_up", "why_not", "undelivered", "memory_bytes", "counters")


def watch_warnings(office: Office, history: History, stop: Event) -> None:
    seen: set[tuple[str, str]] = set()
    while not stop.wait(0.3):
        outcome, answer = call(office, "GET", "/v1/status")
        if outcome[3] != 200:
            continue
        status = json.loads(answer)
        history.gauges.append(Gauges(*outcome, {name: status[name] for name in GAUGES}))
        fresh = {(warning["kind"], warning["message"]) for warning in status["warnings"]} - seen
        history.alerts += [Alert(*outcome, *warning) for warning in fresh]
        seen |= fresh


def watch_backlog(office: Office, history: History, stop: Event) -> None:
    """The writers follow their latest mail, and a late receipt or deadline would show in the oldest."""
    for state in cycle(MOVING):
        if stop.wait(0.5):
            return
        history.reports += list_outbox(office, f"?state={state}&limit=20") or []


def churn_tokens(office: Office, history: History, seed: int, stop: Event) -> None:
    """Each step goes to any member. A command that fails may have taken effect, so its token is left out."""
    random = Random(f"{seed} tokens {office.name}")
    revoked: list[str] = []

    def command(verb: str, *arguments: str) -> str | None:
        node = office.any_member
        result = node.attempt("token", verb, "--dir", node.folder, *arguments)
        return None if result.returncode else result.stdout.strip()

    def use(token: str) -> None:
        outcome, _ = call(office, "GET", "/v1/inbox?limit=1", headers={"Authorization": f"Bearer {token}"})
        history.token_uses.append(TokenUse(*outcome, token in revoked))

    for name in (f"passing-{number}" for number in count()):
        if stop.wait(random.uniform(0, 0.5)):
            return
        if token := command("create", name, "--can", "read"):
            use(token)
            stop.wait(random.uniform(0, 0.5))
            use(token)
            if command("revoke", name) is not None:
                revoked.append(token)
                use(token)
        for old in revoked[-3:] + random.sample(revoked, min(len(revoked), 2)):
            use(old)
