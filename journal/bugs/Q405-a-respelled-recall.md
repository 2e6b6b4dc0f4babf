# Q405. A recall came twice if a BIC was respelled

**Found by** a tester of the gateway.

**How it showed.** It was repeated with `BANKDEFFXXX` for `BANKDEFF`.

**Cause.** Its key was a hash of its bytes.

**Fix.** The hash is of the form in which payments and returns are compared. What is delivered keeps the first spelling.

**Test.** `a_status_never_goes_back_and_a_respelled_recall_comes_once`.

**Cost.** A rejection or a recall is parsed once more.
