UNAVAILABLE = "unavailable"


class Error(Exception):
    """`code` is the API's, or `unavailable` if no member gave an answer in time. `status` is then 0."""

    def __init__(self, code: str, text: str, status: int = 0, key: str | None = None) -> None:
        super().__init__(f"{code}: {text}")
        self.code, self.text, self.status = code, text, status
        self.key = key
        """Of a send. A repeat under this key makes no second message."""


class Rejected(Exception):
    """A handler raises it to turn a message down, and its sender sees the text. `request` then raises it too."""

    def reason(self) -> str:
        """As much as the office takes, on one line."""
        line = "".join(letter if letter.isprintable() else " " for letter in str(self))
        return line.encode()[:255].decode(errors="ignore").strip() or "rejected"
