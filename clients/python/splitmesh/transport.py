"""Repeats a request, at one member after another, until it is answered. So every request must be safe to repeat."""

import io
import json
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from urllib3 import BaseHTTPResponse, HTTPConnectionPool
from urllib3.exceptions import HTTPError

from .connections import Impostor, pool_for
from .errors import UNAVAILABLE, Error

PASSING = {408, 502, 503, 504}
WAIT_S = 5


class Transport:
    def __init__(
        self, addresses: Sequence[str | Path], token: str, ca: str | Path | None, silence_s: float, patience_s: float
    ) -> None:
        if not addresses or not (token.isascii() and token.isprintable()):
            raise ValueError("an office needs an address, and a token of one line")
        self.pools = [pool_for(address, token, ca) for address in addresses]
        self.token, self.silence_s, self.patience_s = token, silence_s, patience_s
        self.last_to_answer = 0

    def call(
        self,
        method: str,
        path: str,
        query: Mapping[str, object] = {},
        body: bytes | Path | dict[str, Any] | None = None,
        headers: Mapping[str, str] = {},
        streamed: bool = False,
    ) -> BaseHTTPResponse:
        url = f"{path}?{urlencode({name: value for name, value in query.items() if value is not None})}"
        # HTTP libraries write headers in Latin-1, and the office reads UTF-8.
        headers = {name: value.encode().decode("latin-1") for name, value in headers.items()}
        headers["Authorization"] = f"Bearer {self.token}"
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
        silence_s = self.silence_s + (WAIT_S if "wait_s" in query else 0)
        give_up, pause = None, 0.05
        while True:
            causes: list[Exception] = []
            first = self.last_to_answer
            for place in [*range(first, len(self.pools)), *range(first)]:
                try:
                    answer = attempt(self.pools[place], method, url, body, headers, silence_s, streamed)
                except (HTTPError, Impostor) as cause:
                    causes.append(cause)
                    continue
                if answer.status in PASSING:
                    causes.append(error_in(answer))
                    continue
                self.last_to_answer = place
                if answer.status >= 300:
                    raise error_in(answer)
                return answer
            if give_up is None and all(isinstance(cause, Impostor) for cause in causes):
                raise causes[0]
            give_up = give_up or time.monotonic() + self.patience_s
            if time.monotonic() >= give_up:
                raise Error(UNAVAILABLE, "; ".join(map(str, causes)))
            time.sleep(pause)
            pause = min(2 * pause, 1)

    def close(self) -> None:
        for pool in self.pools:
            pool.close()


def attempt(
    pool: HTTPConnectionPool,
    method: str,
    url: str,
    body: bytes | Path | None,
    headers: dict[str, str],
    silence_s: float,
    streamed: bool,
) -> BaseHTTPResponse:
    # A stream is written in pieces. The timeout is for each write, so a slow line does not pass for silence.
    with body.open("rb") if isinstance(body, Path) else io.BytesIO(body or b"") as content:
        headers = headers | {"Content-Length": str(content.seek(0, io.SEEK_END))}
        content.seek(0)
        return pool.urlopen(
            method, url, content, headers, retries=False, timeout=silence_s, preload_content=not streamed
        )


def error_in(answer: BaseHTTPResponse) -> Error:
    try:
        said = answer.json()
        return Error(said["error"], said["message"], answer.status)
    except (HTTPError, ValueError, LookupError, TypeError):
        return Error("not_an_office", f"status {answer.status}", answer.status)
