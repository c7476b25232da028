# An application's own fields, and a message's author

**The problem.** An integrator's correlation id, sent as a header, was dropped without a word. A recipient saw only the office, and never who there had written.

## Where the fields go

An envelope's field has one byte of length, and an application may give 1 KiB.

| option | verdict |
| --- | --- |
| Two bytes of length | No. A keyed message's bytes may never change, so queued mail of 0.5 would need the old encoder for good. |
| One envelope field for each pair | No. A value would stop at about 250 bytes, which a signed URL passes. |
| In front of the body | No. `Range`, pieces and a bulletin's shared body all count the body's own bytes. |
| Lines of `name:value`, cut over as many fields of one kind as they need | Chosen. A message with none has the bytes that it had before, so nothing is migrated. |

At most 1,162 bytes are added, and a note of 2 KiB still looks like any other. In memory the lines are one shared string, so a bulletin to 3,000 offices holds them once.
Both new fields are among `with_secrets`, so they lie with the body and never enter the members' log. A large file has them on its last piece, with its name.

`Meta` can only be made by the constructor that checks it, and decoding goes through that too. So a stolen office cannot put a line break or a zero byte into a
recipient's header or environment. `a-b` and `a_b` would be one variable, so they may not both be given. There are at most 64, since the HTTP library answers a bare 431 past 100 headers.

## Should a repeat's fields have to match?

The first guess was yes, as for the channel. But a program that sent `Meta-` headers to 0.5, which dropped them, would then get 409 for a repeat after the upgrade, and
so would any client that gives each try its own trace id. They count as the subject does: the first try's stay.

## The author

It is set where every way of sending makes its draft, from the token, so no client can choose it. The recipient has only the sending office's word for it,
so the page writes it after the office's name, and never in place of it.
