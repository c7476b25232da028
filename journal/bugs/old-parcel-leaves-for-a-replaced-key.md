# A parcel from 0.6 still leaves for a replaced key

**Found by.** An independent tester (a model).

**Promise.** No parcel leaves for a mailbox once its key is known to be revoked or replaced (docs/internals/mailbox-protocol.md).

**How it shows.** 0.6 seals a report for a mailbox that is off, and it then arrives directly. After the upgrade, `delegate succeed` replaces the key of its recipient. The mailbox comes back and gets the parcel, which the old key opens.

**Cause.** bd698029 missed this case. Such a parcel names no key, so `Addressee::has_ended` is false once there is a successor. Its message has settled, so nothing recalls it.

**Fix.** Mail that names no key counts as sealed to an ended one if its addressee has ever had another key. If its message is still owed, it is sealed again.

**Cost.** A parcel that 0.6 sealed for a successor's present key is sealed once more.

**Receipts.** They named no key either, and one from 0.6 can hold a rejection's words. New ones name it, for 8 bytes, so one rule now covers every parcel. The test is `no_receipt_leaves_for_a_replaced_key`.

**Test.** `upgrades/old_parcel_leaves_for_a_replaced_key.py`.
