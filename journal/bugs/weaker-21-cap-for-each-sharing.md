# After a restore, a message can be shared twice (W21)

**Found by.** The project's own documents, which admitted it.

**How it showed.** By reading: a coalition can then see `z` shares of each of two sharings.

**Cause.** The restored store never had the first key.

**Fix.** None is possible, and nothing leaks. A store that was rolled back with no trace cannot tell a message that it has shared from one that it has
not, so it must share it or never send anything. The keys are independent, so the two sets of `z` shares are uniform together, and no threshold is
approached: shares of different sharings cannot be joined. The same holds for each sealed copy, and for a user who sends a text twice.

**Tried, and wrong guesses.** A key that is derived from the message's id would make the sharings one, but would rest secrecy on a cipher, and the
second ledger would then add to the first.

**A way that a second reader (a model) saw.** Store the key and the ledger in the commit that accepts, and refuse when there is no plan. That does end the
second sharing, and was not built, since its harm is greater:

| with it | without it |
| --- | --- |
| An office with no link, or whose recipient's links are unknown, can accept nothing. | Mail is accepted at any time, and waits. |
| A ledger is final, so mail that queues for hours is bound to relays of hours ago, and more of it [fails](weaker-26-stranded-mail.md). | It is keyed just before it leaves. |
| A coalition sees at most `z` shares. | After a restore it may see `z` shares of each of two sharings, which are uniform together and tell it nothing. |

Promise 3 is about a threshold's worth, and no set of those shares is one. It is open only as a count.

**Test.** The simulator's `a_restored_sender_shares_no_message_a_second_time` is expected to fail. It also checks that each sharing keeps its cap.

**A further reader (a model), on that argument.** Stands. The store cannot know that it shared the message. Keying at acceptance needs a plan, and R24
accepts mail with none. Storing only the key then would be worse, since two ledgers for one key do add up. Failing all unkeyed mail after a restore
would break P135. The two sharings are independent, so nothing leaks.
