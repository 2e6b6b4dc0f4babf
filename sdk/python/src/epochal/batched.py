"""The calls that travel in batches, submissions and reads of a record, and how each answer is verified."""

import base64
import functools
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Annotated, Any

from .certificates import LedgerHead
from .codec import REST, decode, require
from .endpoint import Answer, Endpoint, Problem, unbase64
from .entry import Entry
from .errors import Invalid
from .operations import Freeze
from .proofs import MAX_ACCOUNTS, Balance, CommitProof, LeafProof, RangeProof, Receipt
from .records import Account, CurrencyStatus
from .request import Request, Sender
from .retry_loop import RetryLoop
from .slots import governors_freeze

_NewRetryLoop = Callable[[Callable[[Endpoint], Awaitable[None]]], RetryLoop[None]]


@dataclass(frozen=True)
class VerifiedBalance:
    """An account as it stood after the entry at `position`."""

    epoch: int
    position: int
    account: Account | None
    """None if it is proved that there is no such account."""
    time: int = 0
    """The ledger's time there. Every later entry has a later one."""
    frozen_by_bank: Freeze = Freeze()
    """The part of the account's `frozen` that its bank has set."""
    frozen_by_governors: Freeze = Freeze()
    """The part that the governors have set, for all the accounts at that bank."""


@dataclass(frozen=True)
class Supply:
    head: LedgerHead
    status: CurrencyStatus | None
    """None if it is proved that there is no such currency."""


Record = VerifiedBalance | Supply
"""What an account's number gives, or else a supply account's."""


@dataclass(frozen=True)
class _Run:
    entries: tuple[Entry, ...]
    proof: RangeProof


@dataclass(frozen=True)
class _BalanceInBatch:
    proof: LeafProof
    commit_proof: Annotated[bytes, REST]
    """Most are the same, and are decoded once."""


@dataclass
class Submitting:
    retry_loop: _NewRetryLoop
    verify: Callable[[CommitProof, Endpoint], Awaitable[tuple[LedgerHead, CommitProof]]]
    """Gives the ledger head that a commit proof makes final, and the proof of it that may be passed on."""
    has_verified: Callable[[int], None]

    async def ask_one(self, endpoint: Endpoint, request: Request) -> Receipt:
        answer = await endpoint.call("submit", {"request": base64.b64encode(bytes(request)).decode()})
        return await self.receipt_in(answer, request.sender, request.sequence, endpoint)

    async def receipt_in(self, answer: Answer, sender: Sender, sequence: int, by: Endpoint) -> Receipt:
        receipt = decode(Receipt, unbase64(answer.get("receipt")))
        _check_is_for(receipt.entry, sender, sequence)
        head, commit_proof = await self.verify(receipt.commit_proof, by)
        receipt.proof.verify([receipt.entry], head)
        self.has_verified(head.position)
        return Receipt(receipt.entry, receipt.proof, commit_proof)

    async def ask_all(
        self,
        endpoint: Endpoint,
        requests: Mapping[int, Request],
        tell: Callable[[int, Receipt | Problem], None],
    ) -> None:
        unanswered, sent = dict(requests), {bytes(request): request for request in requests.values()}

        async def take(response: Any) -> None:
            for refusal in response.refusals:
                _claim(unanswered, refusal.tag)
                tell(refusal.tag, Problem.in_message(refusal))
            for group in response.groups:
                require(group.tags, "a group of receipts is empty")
                head, commit_proof = await self.verify(decode(CommitProof, group.commit_proof), endpoint)
                tags = iter(group.tags)
                for run in (decode(_Run, encoded, sent) for encoded in group.runs):
                    require(len(run.entries) <= len(unanswered), "there are more receipts than calls")
                    proofs = run.proof.split(run.entries, head)
                    self.has_verified(head.position)
                    for entry, proof in zip(run.entries, proofs, strict=True):
                        request = _claim(unanswered, tag := next(tags, -1))
                        _check_is_for(entry, request.sender, request.sequence)
                        tell(tag, Receipt(entry, proof, commit_proof))

        calls = [{"request": bytes(request), "tag": tag} for tag, request in requests.items()]
        await endpoint.call_batch("SubmitBatches", calls, take)


@dataclass
class Reading:
    retry_loop: _NewRetryLoop
    verify: Callable[[CommitProof, int, Endpoint], Awaitable[LedgerHead]]
    """Gives the ledger head that a commit proof makes final, if that has reached the position."""
    has_verified: Callable[[int], None]
    seen: int

    async def ask_one(self, endpoint: Endpoint, account: int) -> Record:
        answer = await endpoint.call("get_balance", {"account": str(account), "min_position": str(self.seen)})
        balance, listed = decode(Balance, unbase64(answer.get("proof"))), answer.get("freeze_proof")
        head = await self.verify(balance.commit_proof, self.seen, endpoint)
        leaves = list(map(unbase64, listed)) if isinstance(listed, list) else []
        return self._record(account, balance.proof, leaves, head)

    async def ask_all(
        self, endpoint: Endpoint, accounts: Mapping[int, int], tell: Callable[[int, Record | Problem], None]
    ) -> None:
        unanswered, heads = dict(accounts), dict[bytes, LedgerHead]()

        async def take(response: Any) -> None:
            # The client may have heard of a close since the last response.
            heads.clear()
            shared = list(response.leaves)
            for answer in response.answers:
                account = _claim(unanswered, answer.tag)
                if answer.HasField("problem"):
                    tell(answer.tag, Problem.in_message(answer))
                    continue
                balance = decode(_BalanceInBatch, answer.proof)
                if (head := heads.get(balance.commit_proof)) is None:
                    head = await self.verify(decode(CommitProof, balance.commit_proof), self.seen, endpoint)
                    heads[balance.commit_proof] = head
                leaves = [shared[index] for index in answer.freeze_leaves if index < len(shared)]
                tell(answer.tag, self._record(account, balance.proof, leaves, head))

        calls = [{"account": each, "min_position": self.seen, "tag": tag} for tag, each in accounts.items()]
        await endpoint.call_batch("BalanceBatches", calls, take)

    def _record(self, number: int, proof: LeafProof, leaves: Sequence[bytes], head: LedgerHead) -> Record:
        record: Record
        if number < MAX_ACCOUNTS:
            record = _balance(number, proof, leaves, head)
        else:
            record = Supply(head, proof.currency(number, head))
        self.has_verified(head.position)
        return record


def _balance(number: int, proof: LeafProof, leaves: Sequence[bytes], head: LedgerHead) -> VerifiedBalance:
    found = proof.account(number, head)
    if found is None:
        return VerifiedBalance(head.epoch, head.position, None, head.time)
    if len(leaves) != 3:
        raise Invalid("the governors' freeze is not proved; upgrade the node")
    bank, governors = found.frozen, _governors_freeze(tuple(leaves), found.owner, head)
    if governors.debits or governors.credits:
        both = Freeze(bank.debits or governors.debits, bank.credits or governors.credits)
        found = replace(found, frozen=both)
    return VerifiedBalance(head.epoch, head.position, found, head.time, bank, governors)


@functools.lru_cache(maxsize=64)
def _governors_freeze(leaves: tuple[bytes, ...], owner: int, head: LedgerHead) -> Freeze:
    return governors_freeze([decode(LeafProof, leaf) for leaf in leaves], owner, head)


def _claim(unanswered: dict[int, Any], tag: int) -> Any:
    """A call is answered once, which bounds the work that a validator can cause."""
    if tag not in unanswered:
        raise Invalid("it answers a call that was not made, or answers one twice")
    return unanswered.pop(tag)


def _check_is_for(entry: Entry, sender: Sender, sequence: int) -> None:
    if not entry.uses(sender, sequence):
        raise Invalid("the receipt is for another sequence")
