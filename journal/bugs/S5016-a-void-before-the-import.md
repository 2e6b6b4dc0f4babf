# S5016. A void before the import denied a paid key

**Found by** a tester of the clients. It broke P136 and P260.

**How it showed.** One host had paid a key with no tag. Another voided its own request for that key before the import. Every host then said that the key was called off.

**Cause.** The void took the key's tag before the import could, and a tagged void was believed at once.

**Fix.** The void is now plain ([S5008](S5008-a-voided-key-paid.md)), and the key ends only once the folder is ready. No void is believed before that, nor before the key's half has been asked about.
Earlier releases have sent such voids already. So an import that finds a settled key's tag taken by a void enters the key's half, which every folder then asks about first.

**Cost.** Such a client asks about the half of each new key. An import that ended under 0.4.0 cannot be changed, and a second one only reports the key as used twice.

**Test.** `test_a_void_before_the_import_denies_no_paid_key`, with both kinds of void.
