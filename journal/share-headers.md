# Why a lone note costs over four times its size

**Decision.** The header stays as it is. The aim of 4.0 bytes a byte cannot be met with a tag of 16 bytes.

A note of 4,096 bytes goes as 64 packets of 283 bytes, counted on loopback with 120 relays. That is 4.42 bytes a byte, and 4.7 with acknowledgements and control frames.

| part of a packet | bytes |
| --- | --- |
| the share | 164 |
| TCP/IP | 52 |
| TLS | 22 |
| tag | 16 |
| manifest | 20 |
| length, address, kind and index | 9 |

These are computed for the same 64 shares:

| design | bytes a byte | against |
| --- | --- | --- |
| Bare varints for the manifest, and one byte for the index | 4.30 | Gains 3% on the smallest notes, and less on all else. It was built (commit a2ed6731), and `endless_repairs_do_not_fill_the_uplink` then saw too few repairs, for a reason not found. |
| A manifest on only nine shares, and its hash on the rest | 4.26 | Shares wait in memory for their manifest. |
| Bare varints, and no incarnation where the recipient knows it | 4.18 | The threads that check tags need each conversation's state. |
| No manifest, kind or index at all | 4.05 | A bound, not a design. |

So 4.0 needs a shorter tag too, or fewer shares on the way at the time, as with key ahead.
