"""A large file that is sent a piece at a time."""

import os

from .office import MIB, digest

LEN = 4 * MIB


class File:
    def __init__(self, sender, recipient, pieces):
        self.sender, self.recipient, self.content = sender, recipient, os.urandom(pieces * LEN)
        self.labels = f"file={os.urandom(16).hex()}; index=%d; size={len(self.content)}; sha256={digest(self.content)}"

    def send(self, index, query=""):
        kind = f"application/vnd.splitmesh.piece; {self.labels % index}"
        body = self.content[index * LEN :][:LEN]
        return self.sender.send(self.recipient, body, f"&filename=f{query}", Content_Type=kind)
