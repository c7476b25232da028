# A test's free port was in use

**Status:** fixed. It was the tests' bug, and not the product's.

**Found by** CI, which refused 66a014f7 for it.

## How it showed

`doctor_tells_a_proxy_that_is_down_from_one_that_wants_a_login_or_forbids_the_port` got `AddrInUse` when it listened on an
address that `free_address()` had given it microseconds before.

## Cause

`free_address()` listened on port 0, noted the port and closed the listener. Meanwhile another test's thread was starting a
command. Between `clone` and `exec`, that child has a copy of every descriptor, so the listener outlived its close.

The first guess was that another test had taken the port. It cannot have: each address had a loopback host of its own, and no
test listens on every interface.

A program of ten lines forced it, by doing the same 20,000 times:

| threads that start `true` meanwhile | `AddrInUse` |
| --- | --- |
| 0 | 0 |
| 4 | 107 |

## Fix

`crates/ports` replaces five ways of finding a port. It binds with `SO_REUSEADDR`, never listens, and keeps the socket. A copy of
that socket hinders nobody, the kernel gives its port to no other `bind(0)` or outgoing connection, and a node can listen on it.

| the same mistake elsewhere | now |
| --- | --- |
| `tests/common` and the lab's `node.rs` listened and closed too. | They use the crate. So do the group's and the node's harnesses, which had a copy each of the right way. |
| `links.rs` closed a listener to get a dead port, which another test could then be given. | The same |
| `send_recv.rs` listens on one port twice. | `stop_listening` shuts the first listener down, copies included. |
| `up_runs_the_same_members_again` stops its network, whose ports any other test's `up` could then claim. | It and `restart.rs` run in a network namespace. |
| The browser tests restarted an office once its first thread had gone, while others could still hold its port and lock. | They wait until it is reaped. |

These were read and are sound. `up` and `demo` claim blocks outside the kernel's range, and probe them before they start any child.
The browser tests and `generated_clients.py` use `up`. The outside check keeps its listener open, and its members and the lab's
nodes have loopback hosts of their own, with ports below the kernel's range. Each script of `tests/bugs` and packaging's demos have a
network namespace.

## Test

`a_port_can_be_listened_on_again_although_a_child_has_copies_of_its_sockets`, and
`a_reserved_port_refuses_connections_and_is_not_picked_again`.

## Cost

One descriptor for each address, until the test program ends.
