"""Requests of tus, whose answers are in their headers."""

import http.client

from .verdict import need


def begin(office, method, path, body=None, **headers):
    """Sends a request, and gives its connection."""
    link = http.client.HTTPConnection(office.address, timeout=60)
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    usual = {"Tus-Resumable": "1.0.0", "Content-Type": "application/offset+octet-stream"}
    link.request(method, path, body, usual | headers | {"Authorization": f"Bearer {office.token}"})
    return link


def tus(office, method, path, body=None, **headers):
    """The headers of the answer to a request that has to succeed."""
    answer = begin(office, method, path, body, **headers).getresponse()
    need(answer.status < 300, f"{method} gave {answer.status}")
    return answer.headers
