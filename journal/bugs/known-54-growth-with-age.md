# Some records grow for as long as an office runs

**Found by.** The project's own measurements.

**How it showed.** An office's starts grow by 30 bytes each, a conversation is never dropped, and p99 rose from 0.10 to 0.14 s in a second hour of ageing.

**Cause.** [Those records](../../docs/internals/limits.md) have no end. The rise was not traced.

**Does all mail arrive?** Yes: 192,443 read and none unread, in `ageing.py --minutes 24 --passes 8`. Memory, open files, disk and waits ended within its bounds.
It ran once, on real processes of 5cc2cd1b, on 8 cores of a busy machine.

**Status.** Small, and no hang. Nothing was changed.
