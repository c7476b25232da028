# After a change of `api` as printed, systemd no longer held the port

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The socket's restart failed, the office bound the port itself, and another user could take it at the next stop.

**Cause.** The running office still had the old port. The stand-in service stayed active and so kept the socket from starting. And the office started with no socket.

**Fix.** A restart of the socket restarts the office round it, the stand-in ends with the socket, and the office does not start unless the socket is active or masked. `Requires=` would have done the first and last in one line, but would stop every office whose socket is masked, as the guide allows.

**Test.** `port_is_free_after_a_change_of_address`, under a real systemd.
