# S404. The receipt of a void says that a bundle's transfer was made

**Found by** a tester of the clients, as a lead from the code.

**How it showed.** A program that read a bundle's receipt by its sequence got no refusal for any transfer.

**Cause.** `refusal_of` looked only at the outcome, and that of a void or a fence is a success.

**Fix.** Python raises `Malformed`, and Java's `Bundled.Result` throws it. Rust's signature has no error, so it answers `UnknownPayment`.

**Test.** Rust's `the_receipt_of_a_void_does_not_say_that_a_transfer_was_made`, Java's `aPaymentThatWasCalledOffIsNeverMade`, and `test_python_finds_no_transfer_in_the_receipt_of_a_void` in `sdk/faults`.

**Cost.** None.
