# I210. Holds with one reference blocked a bank's inbox

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** A stranger placed 12,000 holds of a cent under one reference, and let them expire. The inbox gave nothing for a minute, and a good payment expired.

**Cause.** Each event made the inbox read every event with its reference. Statements did the same for each accepted hold.

**Fix.** The events of a reference are folded into its payments, of which each bank has at most one. From 32 events on, that result is kept in memory, and only later events are read. The check of a message's banks tried each earlier event, and now tries one for each change of a BIC.
An index of ISO 20022 holds alone would not have helped, since a stranger can seal true messages. An index by hold would have changed the store's format.

**Test.** `holds_that_share_a_reference_take_no_longer_to_read_than_others`. Before the fix, 3,200 holds took 21.8 s to read, against 0.8 s with a reference each.

**Cost.** Up to 10,000 references are kept, with 24 bytes for each of their events.
