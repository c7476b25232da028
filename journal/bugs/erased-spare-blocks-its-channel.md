# An erased spare held up its channel for good

**Found by.** An independent tester (a model).

**How it showed.** A recipient lost its disk, and its new one had no room for a file that was to come again. The sender's operator erased the spare. The file still read `delivered`, and a later note `recipient_full`.

**Cause.** The sender learned that a copy was gone only by loading it, and loads nothing for a stream that has no room.

**Fix.** The store tells the sender which spares are erased, as that happens and at each start. The sender withdraws any that it would have to send again, whatever else holds the stream. They stay in the offer until then, because its place there is how a sender tells collected mail from mail that a store never had.

**Test.** `room/erased_spare_blocks_its_channel.py`.
