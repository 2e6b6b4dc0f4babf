# 305. X6: a bank could have another's token sent in the clear

**How it showed.** A founder's file or an invitation named another bank's address with `http://`, and copied its certificates. The profile then had both
endpoints, and a command that failed over sent that bank's token without TLS.

**Cause.** A token's audience has no scheme, and two files that named one audience were refused only if their certificates differed.

**Fix.** They are refused if their schemes differ too.

**Test.** `a_bank_cannot_have_anothers_token_sent_in_the_clear`.

**Cost.** None.
