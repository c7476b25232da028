"""Requests of tus, whose answers are in their headers."""

import base64
import contextlib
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


def call(office, method, path, body=None, **headers):
    """The status and the headers."""
    with contextlib.closing(begin(office, method, path, body, **headers)) as link:
        answer = link.getresponse()
        return answer.status, answer.headers


def try_create(office, to, length, **headers):
    metadata = f"to {base64.b64encode(to.name.encode()).decode()}"
    return call(office, "POST", "/v1/uploads", Upload_Length=length, Upload_Metadata=metadata, **headers)


def create(office, to, length, **headers):
    """The upload's path."""
    status, answer = try_create(office, to, length, **headers)
    need(status == 201, f"a new upload gets {status}")
    return answer["Location"]


def patch(office, path, at, body):
    return call(office, "PATCH", path, body, Upload_Offset=at)
