# Mail that was sealed to a revoked key still went to the mailbox

**Found by.** An independent tester (a model).

**How it showed.** A report waited for a mailbox that was off. Its recipient was revoked, the sender heard of that, and the parcel crossed when the mailbox came back.

**Cause.** Parcels lie in the conversation with the mailbox. A revocation recalled them only if other mail was already held. Nor did anything recall a parcel whose message had arrived directly.

**Fix.** A parcel names its addressee's key, and none is launched towards a mailbox once that key has ended. A change of the roster drops such transfers as are under way. The recall now covers parcels on their way too, which those of 0.6 need, since they name no key.

**Tests.** `secrecy/parcel_for_a_revoked_key_still_leaves.py`, and `the_parcel_of_collected_mail_goes_to_no_mailbox_whether_or_not_its_key_has_ended`.
