# An office opens no port unless it is told to

**Decision.** `api` has no default. `init office` writes `api = "none"`, and such an office serves `api.sock`, and the port that the package's socket unit holds if there is one.

## The problem

Every office listened on `127.0.0.1:7480`. While one that is run by hand is down, any local user can listen there, and the next program or browser hands over its token and its mail (`port_taken_while_down`). [Nothing of ours runs then](bugs/known-28-port-taken-while-down.md), so no change to a running office ends it. But the commands have used `api.sock` since 0.6, so many offices had the risk and no use for the port.

## Options

Only the last was built.

| option | why not, or what it costs |
| --- | --- |
| A small process that outlives the office and keeps the port | It leaves the time from a boot to the first start, and is one more process to upgrade and stop. |
| TLS by default | A self-signed certificate trains staff to click through the one warning that would save them. |
| A missing `api` means no port | The first plan, and worse than the bug for an office that relied on the default. It would start, its programs would go on writing tokens to 7480, and that port would now be anybody's all day. |
| The same, but told apart by the store's format | It speaks once. After a restore or a wipe it is silent. |
| A missing `api` is always an error | A packaged office would stay down after `apt upgrade`, though its port is safe. |
| **`"none"` is written out, and a missing `api` starts only with a held socket** | Three cases, each explicit. |

## What an office of 0.7 sees

| its settings | by hand | in the package |
| --- | --- | --- |
| Have `api`, as `init office` and `up` always wrote | No change | No change |
| Lack it | It exits before it touches its store, and it and `doctor` give the line to add. 0.7 still starts there. | No change |

So nearly every existing office keeps its port, and its risk. Its line was written by `init` and not chosen, but nothing shows which offices have programs on it, and closing the port would not stop those from writing to it. The changelog asks for the choice.

A warning in `doctor` for each plain port was considered and left out. It could not be cleared on a machine with one user, where the port is harmless, and every network from `up` would show it.

## What it costs

- The staff page of an office that is run by hand needs a setting. `splitmesh page` says which, and what it risks.
- `api` in the status can be null. So can an `address` in `/v1/parts`.
- In the package a new office's address is now in one place, the socket unit, and not two.

**What is left.** A plain port that somebody has asked for can still be taken while its office is down. That includes every office from `up`.

## A second look

An independent tester (a model) asked whether anything of ours leads a token to a port that the office does not hold. The commands never use a port. Two other things did.

**`/v1/parts` named ports that were not the office's.** A member with no port called itself `http://localhost`, which is some web server's. And a member's `127.0.0.1:7480` was named to callers on another machine, where that port may now be free (`parts_name_a_port_that_is_anybodys`). Such a part now has the address of the member that was asked, or null. My first fix left those members out, as the first design did. But then each member with no port claims the whole inbox, and readers that each take their own member's part would all get the same mail.

**An open page gave its session away.** It asked for a proof only after a failed request, and it rests for 2 s between requests, or 15 s when hidden. A program that took the port in that time saw no failure, and got four requests with a credential, which can be renewed for ever. The test had always dropped a request first. Over plain HTTP the page now asks before every request, which costs a round trip on the same machine or tunnel. Only the last save of a tab that is closing cannot wait.

That narrows the hole and does not close it. These three follow from reading:

| what remains | why |
| --- | --- |
| The port changes hands between a proof and its request | A page cannot tie the two to one connection. |
| The impostor passes the challenge on to another member | A page cannot see its socket's ends, so it signs those that it is told. |
| A reload or a bookmark loads the impostor's own page | Nothing of ours runs in it. |

**So is a named plain port beyond any design?** No. A process that outlives the office would hold the port from its first start, and `named_port_taken_while_down` stops an office that has run. Only the time from a boot to that start is beyond help. It stays a known issue, with that script expected to fail.

Under a real systemd, a new office serves the unit's port with `"none"`, also after the package is installed again. With the unit masked it has no port and `doctor` says so. With the unit masked and no `api` at all it stays down, and says what to add. A second office on one machine was told to give its unit "the address in api", which it no longer has.

## An argument for the fault model, which was refuted

**The case:** an office's settings name a plain port, no service manager holds it, and no process of the office runs.

Take two machines in that state. On one the owner starts the office, and on the other another user listens on the port. A program that follows the guide connects, and writes its token before it reads a byte. It sees the same on both,
and on the second no code of ours runs. So it either stops working on the first, or leaks on the second. A browser is the same, and also runs the page that it is given.

| refutation | its flaw |
| --- | --- |
| A process that outlives the office keeps the port. | It is one more process of the office. The model kills any, and a boot, a logout or a container's stop ends them all. So it moves the number of kills from one to two, as a further copy moves the number of lost disks. Tokens last, so whoever waits for the next boot gets the same ones. The one keeper that runs before any user can is the service manager, and the package uses it. |
| The kernel keeps the port for a process that has gone. | Only a closing connection does, for about a minute. |
| Use a port under 1024. | An office that a user runs cannot open it either. |
| Refuse a plain port, or close those that 0.7 named. | Its programs go on writing to it, and it is then anybody's all day. |
| Give the port TLS, or require the proof. | A careless client has written its token before the office could refuse it. One that checks is safe already. |
| Take no token over the port that works elsewhere. | The thief sends it to the same port once the office is back. |
| Change all tokens at each start. | Every program and link then stops at each restart, and the mail that was written to the port is still lost. |

The first row answers the tester above, who was right that a keeper would pass `named_port_taken_while_down` as it is written. That script stops one process, since that is all there are.

**Refuted** by a second independent tester (a model), so it stays a known issue.

- "No process of the office runs" is a choice of the design, written into the case. Any bug could be moved beyond the model that way.
- A keeper does more than move a number. Stops, crashes and upgrades are faults that the model bears, and each opens the port today. With a keeper only a boot would, or a second fault.
- For offices from `up` it needs no further process. In the script, `up` still runs while its office is down, and it could hold the port as systemd does.
- That a client writes a lasting token before it reads is our guide's design too. For new offices, TLS and `api.sock` are designs that do better, and we ship both.

What stands is narrower: from a boot to the first start, nothing helps a program that already writes to a plain port.
