# J206. A declared encoding was ignored, and a payee's name was delivered garbled

**Found by.** Two testers, of the ISO 20022 connector and of the gateway.

**How it showed.** A file in GBK or windows-1252 whose bytes happened to be valid UTF-8 was paid with other text. It was also reported as I212.

**Cause.** The reader skipped the XML declaration.

**Fix.** A file with no byte order mark is refused if it declares another encoding and is not plain ASCII. The refusal names the encoding.

**Test.** `a_message_is_refused_if_its_declared_encoding_would_read_it_as_other_text`.

**Cost.** None.
