# D401. After `waive-checkpoints`, the log could be neither exported nor audited from genesis

**Found** as a lead of a tester of the operator's tools. Every entry was still there.

**Cause.** The same as R320's and U306's: only the node knew of waivers, and each tool took a waived part for one that it must have.

**Fix.** An export marks each checkpoint that is waived and no longer served, and the audit works it out from the log. It then lacks the signatures that seated the next committee, so anyone could have forged the rest.
The audit therefore passes only with `--leads-to` and the digest of a later checkpoint, which vouches for all before it. With that option it also passes over a checkpoint that an archive lacks.

**Test.** `waived_trust::the_log_is_exported_and_audited_across_a_waived_checkpoint_if_a_later_digest_vouches_for_it`.

**Cost.** Earlier releases call an export with such a mark damaged. They could not make one at all.
