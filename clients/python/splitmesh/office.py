import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from inspect import isawaitable
from pathlib import Path
from threading import Event
from typing import Self, Unpack

from .claims import Outcome, Worker
from .errors import Rejected
from .receiving import Message
from .replies import Replies, reply_channel
from .sending import Labels, Outgoing, Sender
from .transport import Transport


class Office:
    """A client of one office. Threads may share it."""

    def __init__(
        self,
        addresses: str | Path | Sequence[str | Path],
        token: str,
        *,
        ca: str | Path | None = None,
        silence_s: float = 15,
        patience_s: float = 60,
    ) -> None:
        """Give each member's URL, or the `Path` of `api.sock`. `ca` is a PEM file to trust in place of the system's.

        A member is passed over after `silence_s`, and a call gives up `patience_s` after all have failed.
        """
        addresses = [addresses] if isinstance(addresses, str | Path) else addresses
        self._transport = Transport(addresses, token.strip(), ca, silence_s, patience_s)
        self._sender, self._replies = Sender(self._transport), Replies(self._transport)

    @classmethod
    def at(cls, folder: str | Path, token: str | None = None) -> Self:
        """The office in a folder of this machine. Without a token it takes the one there, which opens everything."""
        return cls(Path(folder, "api.sock"), Path(folder, "token").read_text() if token is None else token)

    def send(self, to: str, body: bytes | Path, **labels: Unpack[Labels]) -> str:
        """Gives the message's id, once the office has it on disk. A `Path` is streamed."""
        return self.submit(to, body, **labels).result()

    def submit(self, to: str, body: bytes | Path, **labels: Unpack[Labels]) -> Future[str]:
        """As `send`, but waits only while much is waiting. Nothing is safe until its `result()` has come."""
        return self._sender.submit(Outgoing(to, body, labels))

    def consume(
        self,
        channel: str | None,
        handler: Callable[[Message], object],
        *,
        lease_s: float = 30,
        revoked_too: bool = False,
        stop: Event | None = None,
    ) -> None:
        """Hands over a channel's mail in order, or with `None` that of all channels, until `stop` is set.

        A message is collected if the handler returns, and turned down if that raises `Rejected`. After any other
        exception it comes again.
        """

        def handle(message: Message) -> Outcome:
            if isawaitable(handler(message)):
                raise TypeError("a handler must finish its work before it returns, so it cannot be async")
            return Outcome()

        Worker(self._transport, handle, channel, lease_s, revoked_too, stop or Event()).run()

    def request(
        self, to: str, channel: str, body: bytes | Path, *, timeout_s: float = 60, meta: dict[str, str] | None = None
    ) -> Message:
        """Gives the reply of that office's `serve`. After a `TimeoutError` the request may still be served."""
        give_up = time.monotonic() + timeout_s
        with self._replies.expecting(channel) as (tag, reply):
            meta = (meta or {}) | {"request": tag}
            self.submit(to, body, channel=channel, deadline_s=timeout_s, meta=meta).result(timeout_s)
            message = Message(self._transport, reply.result(give_up - time.monotonic()), None)
        message.read()
        self._transport.call("POST", "/v1/collect", {}, {"ids": [message.id]})
        if "rejected" in message.meta:
            raise Rejected(message.meta["rejected"])
        return message

    def serve(
        self, channel: str, handler: Callable[[Message], bytes], *, lease_s: float = 30, stop: Event | None = None
    ) -> None:
        """As `consume`, and sends back what the handler returns. A request gets one reply, even if it comes again."""

        def handle(message: Message) -> Outcome:
            try:
                body, rejection = handler(message), None
            except Rejected as rejected:
                body, rejection = b"", rejected.reason()
            meta = {"reply": message.meta.get("request", message.id)} | ({"rejected": rejection} if rejection else {})
            labels = Labels(channel=reply_channel(channel), key=f"reply-{message.id}", meta=meta)
            return Outcome(rejection, self.submit(message.sender, body, **labels))

        Worker(self._transport, handle, channel, lease_s, False, stop or Event()).run()

    def close(self) -> None:
        """Waits for what was submitted."""
        self._sender.close()
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
