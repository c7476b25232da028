"""Opens connections on which a token is safe: the office's socket, TLS, or a port that proves to be the office's."""

import hashlib
import hmac
import secrets
import socket
from http.client import HTTPResponse
from pathlib import Path
from urllib.parse import urlencode

from urllib3 import HTTPConnectionPool, HTTPSConnectionPool, Timeout
from urllib3.connection import HTTPConnection
from urllib3.util import parse_url

from .errors import Error

KEPT_OPEN = 64
# Each write waits its turn at the interpreter, so small ones are slow beside a busy thread.
WRITE_BYTES = 256 << 10


def pool_for(address: str | Path, token: str, ca: str | Path | None) -> HTTPConnectionPool:
    class OverSocket(HTTPConnection):
        def connect(self) -> None:
            self.sock = sock = socket.socket(socket.AF_UNIX)
            sock.settimeout(Timeout.resolve_default_timeout(self.timeout))
            sock.connect(str(address))

    class Proven(HTTPConnection):
        def connect(self) -> None:
            super().connect()
            check_proof(self.sock, token)

    url = parse_url("http://localhost" if isinstance(address, Path) else address)
    if url.scheme not in ("http", "https") or not url.host or url.auth or url.request_uri != "/":
        raise ValueError("an office's address must be http://HOST:PORT or https://HOST:PORT")
    if url.scheme == "https":
        trusted = str(ca) if ca else None
        return HTTPSConnectionPool(url.host, url.port, maxsize=KEPT_OPEN, blocksize=WRITE_BYTES, ca_certs=trusted)
    pool = HTTPConnectionPool(url.host, url.port, maxsize=KEPT_OPEN, blocksize=WRITE_BYTES)
    pool.ConnectionCls = OverSocket if isinstance(address, Path) else Proven
    return pool


def check_proof(sock: socket.socket, token: str) -> None:
    """Any user of the machine can take a plain port while its office is down."""
    challenge, label = secrets.token_hex(16), token.rpartition(".")[0]
    query = urlencode({"challenge": challenge} | ({"token": label} if label else {}))
    sock.sendall(f"HEAD /healthz?{query} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    with HTTPResponse(sock, method="HEAD") as answer:
        answer.begin()
    if answer.status != 200:
        raise ConnectionError(f"it does not serve: status {answer.status}")
    ends = [sock.getsockname(), sock.getpeername()]
    words = [challenge, *(f"[{host}]:{port}" if ":" in host else f"{host}:{port}" for host, port, *_ in ends)]
    proof = hmac.new(hashlib.sha256(token.encode()).digest(), " ".join(words).encode(), "sha256").hexdigest()
    if not hmac.compare_digest(proof.encode(), answer.getheader("Splitmesh-Proof", "").encode()):
        raise Impostor(f"the token is not live, or {words[2]} is not the office, so the token was not sent")


class Impostor(Error):
    def __init__(self, text: str) -> None:
        super().__init__("unauthorized", text, 401)
