# An office starts beside a socket unit that holds no port

**Found by.** An independent tester (a model).

**Promise.** [The guide](../../docs/operations.md): the office does not start without the unit that keeps other users from its port.

**How it shows.** `api` and the socket unit get a new address, and the office is restarted in place of the socket. It binds the port itself, `doctor` says nothing of it, and another user can take the port at the next stop. A package upgrade that writes a new address into `api.conf` ends in the same state.

**Cause.** After a reload with another address, systemd closes the socket and still calls the unit active. `ExecStartPre` asks only that.

**Fix.** The unit asks whether it was passed a socket, and no longer whether that unit is active. Its error says to restart the socket.

**Test.** `package/edited_socket_holds_no_port.py`.
