"""A DNS server that gives every name the one address of the relays' host, and can ignore the field office."""

import socket
import struct
import threading

A, AAAA = 1, 28


class NameServer:
    def __init__(self, ipv4: str, ipv6: str) -> None:
        self._own = ipv4
        self._addresses = {A: socket.inet_aton(ipv4), AAAA: socket.inet_pton(socket.AF_INET6, ipv6)}
        # What the field office gets: these kinds of record, and no answer for names that contain one of these.
        self.kinds = {A}
        self.silent: list[bytes] = []
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        self._socket.bind((ipv4, 53))
        threading.Thread(target=self._run, daemon=True).start()

    def _run(self) -> None:
        while True:
            query, client = self._socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            kind, is_field = int.from_bytes(question[-4:-2]), client[0] != self._own
            if is_field and any(part in question for part in self.silent):
                continue
            address = self._addresses[kind] if kind in (self.kinds if is_field else {A}) else b""
            record = struct.pack("!HHHIH", 0xC00C, kind, 1, 60, len(address)) + address if address else b""
            header = query[:2] + struct.pack("!5H", 0x8180, 1, bool(record), 0, 0)
            self._socket.sendto(header + question + record, client)
