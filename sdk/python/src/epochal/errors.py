"""Why a call has no verified answer, and what to do about it."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from .certificates import CertifiedCheckpoint
    from .proofs import Receipt
    from .request import Request


class EpochalError(Exception):
    """The base of every error that this package raises."""

    def __reduce__(self) -> tuple[Any, ...]:
        # Pools of processes pickle errors. The default passes `args` to `__init__`, which may take others.
        return type(self).__new__, (type(self), *self.args), vars(self)


class Malformed(EpochalError, ValueError):
    """Bytes that are not the encoding of what was expected, or a value that has no encoding."""


class Invalid(EpochalError):
    """A signature or a proof that does not hold."""


class TrustError(EpochalError):
    """Why `LightClient` would not accept something."""


class Behind(TrustError):
    def __init__(self, needs: int) -> None:
        super().__init__(f"it rests on the checkpoint of epoch {needs}; fetch the checkpoints up to that")
        self.needs = needs


class Retired(TrustError):
    """It is certified by a committee that has retired. Ask for it again under a later commit proof."""


class Overruled(TrustError):
    """It contradicts the pinned checkpoint."""


class Diverges(TrustError):
    """It follows a checkpoint other than ours. Fetch its ancestors to find the fork."""


class Expired(TrustError):
    """The latest checkpoint is older than the trusting period. Every call fails until trust is renewed."""


class Conflict(TrustError):
    """One committee certified two checkpoints. Every call fails until trust is renewed."""

    def __init__(self, ours: CertifiedCheckpoint, rival: CertifiedCheckpoint) -> None:
        super().__init__(
            f"two checkpoints of epoch {rival.checkpoint.epoch} are certified; keep the evidence, "
            "get the digest of a recent checkpoint from a source that you trust, and start from that"
        )
        self.ours, self.rival = ours, rival


class Renewed(TrustError):
    """The trust file has been renewed to a checkpoint that this client does not hold.

    Every call fails until it does, or the program is restarted. A request may yet get its entry.
    """

    def __str__(self) -> str:
        return (
            "trust has been renewed to a checkpoint that this program does not hold, so restart it; "
            "if a restart does not help, run `epochal trust renew` again"
        )


class KeyReused(EpochalError):
    """An idempotency key was used before, for another operation. That may settle, and this is not done."""

    def __init__(self, request: Request) -> None:
        super().__init__(request)
        self.request = request

    def __str__(self) -> str:
        return (
            f"the idempotency key was already used, for {self.request}; this one was not carried out, "
            "but that one may have settled or may yet, "
            "so use a new key only for another payment, or once this key has been called off"
        )


class KeyUnusable(EpochalError):
    """A key could not be opened, or could not sign. No sequence was used."""


class SealError(EpochalError):
    """Details cannot be sealed to those banks, or do not open with that key."""


class OutcomeUnknown(EpochalError):
    """The deadline passed. A request may yet get its entry: resend the same bytes, never a new sequence."""


class Declined(EpochalError):
    """Not final: several validators, or the only endpoint, would not take the call.

    They may be behind or lying, so the request may yet get an entry. A refusal by the ledger is no error, but
    the outcome in a receipt.
    """

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class CalledOff(EpochalError):
    """Final: a void got the request's sequence. The receipt is the void's. Do not sign it again."""

    def __init__(self, receipt: Receipt) -> None:
        super().__init__(
            f"it was called off: its sequence was voided at position {receipt.entry.position}, "
            "so it will never settle"
        )
        self.receipt = receipt


class SequenceTaken(EpochalError):
    """Final: these bytes will never get an entry. The receipt shows what got their sequence instead."""

    def __init__(self, receipt: Receipt) -> None:
        super().__init__(
            f"the sequence went to another request, at position {receipt.entry.position}; "
            "if that is not the same payment, sign this one again under a new sequence"
        )
        self.receipt = receipt
