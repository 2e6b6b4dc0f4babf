# V74. A client whose endpoints serve no reads cannot learn its sequence (open)

Journal 1521 has the history and the cause. Its expected failure is unchanged.

**Design, not built.** Receipts pass a shut gate, and can be verified. So a client searches its own by doubling and then halving, and takes the sequence after the highest that has a receipt. Only a receipt raises that guess, so it is never far too high.
If it is too low, the submission brings the receipt of another request, which proves that this one can never settle, and the client signs the next. It must never sign again on a mere decline or silence, which could pay twice.
That belongs in the one place in each SDK that reads a sequence, and only after that read has failed.
