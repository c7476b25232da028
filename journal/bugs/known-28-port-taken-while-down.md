# While an office is down, another process can take its port

**Found by.** Known by design, and documented.

**How it showed.** A program that sends plain HTTP and asks for no proof gives that process its token and its mail. A browser runs that
process's page.

**Cause.** Anyone on the machine may listen on a free port of 1024 or above.

**Fix.** None, and it stays open. When the harm is done no process of the office is running, and the client is not ours: it writes its token
to whoever accepts the connection. So only the client or the operating system can prevent it. The commands ask for a proof, and TLS protects
any client that checks the certificate.

**Test.** `tests/bugs/access/named_port_taken_while_down.py`, expected to fail. [A new office has no port](../no-default-port.md), which `port_taken_while_down.py` shows.

**Tried and set aside.** These were thought through and not built. TLS by default needs a certificate that each browser and program trusts,
and breaks every program that follows the documents. A port under 1024 does that too, and needs a privilege that `splitmesh office` lacks
when a user starts it. A socket that systemd holds would close the gap for packaged offices alone. But any client's
request would then start an office that had been stopped for a restore.

**Left to try.** For packaged offices, a unit of its own could bind the port from boot with `SO_REUSEPORT`, and never listen. Only the same user could then bind it, and
clients would still be refused while the office is down. Two offices of that user could also share one port unnoticed, which a start would have to rule out.

**Looked at again for 0.7.** The package's socket closes the gap, and `api.sock` closes it for programs. For an office that is run by hand it stays open, and has gone back from the fault model to the README.
Nothing of ours runs between a boot and the first start, so a process that keeps the port would only narrow it. Opening no port by default would end it, and with it the staff page, which a browser can reach only by a port.
Whoever turned it on would be where we are. A self-signed certificate trains staff to click through the one warning that would save them. None of these was built.

**Why no change to the office ends it.** Take two machines just after a boot, before anyone has run the office. In the first, its owner starts it. In the second, another user listens on its port. A program does as the guide of 0.6 says: it connects to that port, and writes its token before it reads a byte. Until then both look the same to it, and in the second no code of ours has run. So either that program stops working in the first, against the promise that programs of 0.6 keep working, or it leaks in the second. Closing our port would not even stop the leak, since the program still writes. This covers such programs only. It does not show that a new office needs a plain port by default.

An independent tester (a model) tried to refute this: it holds from a boot until the first start, and for no other time. The test stops an office that has run. A small process that outlives the office and keeps its port would pass that test, and cover each stop, crash and restore without breaking any program. So that part is an open bug with a fix left to try.
