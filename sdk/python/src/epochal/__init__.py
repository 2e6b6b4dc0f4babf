"""Send payments to an Epochal settlement log, and verify every answer.

`docs/formats.md` specifies all that is verified here. The operations of operators and governors are in
`epochal.operations`.
"""

from .blocking import Client
from .certificates import CertifiedCheckpoint, Checkpoint, Seat, Statement
from .client import AsyncClient, Reading, Sequences
from .codec import decode, encode
from .entry import (
    Approvals,
    BatchRefused,
    Created,
    Done,
    Entry,
    EpochClosed,
    Executed,
    Outcome,
    PartlyRefused,
    Refusal,
    Refused,
    RollCall,
)
from .errors import Declined, EpochalError, Invalid, Malformed, OutcomeUnknown, SequenceTaken
from .operations import MAX_TRANSFERS, OpenAccount, Operation, Transfer, Transfers, Void
from .profile import Profile
from .proofs import Account, Receipt
from .request import Request, Role, SecretKey, Sender, Signer
from .statement import Line, Lines
from .trust import Conflict, Distrust, Expired, Trust

__all__ = [
    "Account",
    "Approvals",
    "AsyncClient",
    "BatchRefused",
    "CertifiedCheckpoint",
    "Checkpoint",
    "Client",
    "Conflict",
    "Created",
    "Declined",
    "Distrust",
    "Done",
    "Entry",
    "EpochClosed",
    "EpochalError",
    "Executed",
    "Expired",
    "Invalid",
    "Line",
    "Lines",
    "MAX_TRANSFERS",
    "Malformed",
    "OpenAccount",
    "Operation",
    "Outcome",
    "OutcomeUnknown",
    "PartlyRefused",
    "Profile",
    "Reading",
    "Receipt",
    "Refusal",
    "Refused",
    "Request",
    "Role",
    "RollCall",
    "Seat",
    "SecretKey",
    "Sender",
    "SequenceTaken",
    "Sequences",
    "Signer",
    "Statement",
    "Transfer",
    "Transfers",
    "Trust",
    "Void",
    "decode",
    "encode",
]
