"""One plain TCP upload. `HOST PORT` takes it and says when it listens, and `HOST PORT BYTES` sends it."""

import socket
import sys

CHUNK = 50_000

if __name__ == "__main__":
    address = sys.argv[1], int(sys.argv[2])
    if sys.argv[3:]:
        with socket.create_connection(address) as connection:
            for _ in range(int(sys.argv[3]) // CHUNK):
                connection.sendall(bytes(CHUNK))
    else:
        with socket.create_server(address) as server:
            print(flush=True)
            connection, _ = server.accept()
            while connection.recv(CHUNK):
                pass
