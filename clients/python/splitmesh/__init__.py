"""Sends and reads a splitmesh office's mail. The guide is docs/clients.md."""

from .errors import Error, Rejected
from .office import Office
from .receiving import Message
from .sending import Labels

__all__ = ["Error", "Labels", "Message", "Office", "Rejected"]
