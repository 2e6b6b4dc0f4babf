"""The calls that a program makes, and what is verified before each returns."""

import asyncio
import contextlib
import functools
import inspect
import os
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Hashable, Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, cast

from .access import audience, tls_for, token_for
from .address_book import AddressBook, follows
from .batched import Reading, Record, Submitting, Supply
from .batched import VerifiedBalance as VerifiedBalance
from .batcher import Batcher
from .business_days import BusinessDays
from .certificates import LedgerHead
from .codec import decode, encode, require
from .cross_check import CrossCheck
from .directory import Directory, DirectoryPage, MemberListing
from .discovery import likeliest_first
from .endpoint import Endpoint, Problem, number, unbase64
from .entry import Entry
from .errors import CalledOff, Declined, Invalid, OutcomeUnknown, SequenceTaken
from .fence import Fence
from .flow import Flow
from .keyed import KeyedCall
from .limits import (
    DEADLINE,
    EJECT_SLOW,
    MAX_LISTED_ACCOUNTS,
    MIN_TIMEOUT,
    PAGE_ENTRIES,
    POLL_TIMEOUT,
    READ_WINDOW,
    SCANT_PAGE_BYTES,
    SECOND_OPINIONS,
    SUBMIT_WINDOW,
    UNIT_BYTES,
)
from .notes import AccountLimits, BankNotes, read_business_days, read_each
from .operations import LogPath, Operation, PaymentId, ProvePayment, SettleNet
from .outbox import Outbox
from .paging import Attempt, Page, Readers
from .profile import Profile
from .proofs import MAX_ACCOUNTS, Balance, CommitProof, LogPage, Receipt, RecordsProof
from .records import FIRST_SUPPLY_ACCOUNT, MAX_CURRENCIES, Account, CurrencyStatus
from .request import Request, Sender
from .resolver import Resolver, Waiting
from .retry_loop import ATTEMPT_ERRORS, RetryLoop
from .seen import Seen, SeenFile
from .slots import ACCOUNTS, FEED, Item, ListProof, Sequences, SlotProof, TagsKept
from .statement import (
    AccountStatement,
    FeedPage,
    Line,
    Lines,
    Listing,
    Mark,
    Notice,
    Notices,
    Postings,
    feed_items,
    lines_of,
)
from .trust import LightClient

T = TypeVar("T")
P = ParamSpec("P")


@dataclass(frozen=True)
class _Page:
    """One node's verified answer for a feed."""

    notices: tuple[Notice, ...]
    head: LedgerHead
    is_last: bool
    """Whether the feed had no more under that head."""
    source: Endpoint


def _fenced(
    call: Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    """Withholds a call's outcome unless it rests on the trust file's latest renewal, as of the call's end."""
    place = list(inspect.signature(call).parameters).index("deadline") - 1

    @functools.wraps(call)
    async def fenced(self: "AsyncClient", /, *args: P.args, **named: P.kwargs) -> T:
        deadline: Any = args[place] if place < len(args) else named.get("deadline", DEADLINE)
        require(self._pid == os.getpid(), "an AsyncClient cannot cross a fork; connect one in each worker")
        admitted_at = await self._cross_check.admit(deadline)
        try:
            answer = await call(self, *args, **named)
        except Exception:
            # Some errors hold a receipt, or rest on a proof.
            self._cross_check.release(admitted_at)
            raise
        self._cross_check.release(admitted_at)
        return answer

    return fenced


class AsyncClient:
    """Believes no validator: all that it returns as fact was verified by its light client.

    It prefers its first endpoint, and uses the others while that one fails. Any number of calls may run at
    once. A call that has no verified answer after `deadline` seconds raises `OutcomeUnknown`.
    """

    def __init__(self, endpoints: Sequence[Endpoint], cross_check: CrossCheck, disk: SeenFile | None) -> None:
        """Use `connect`."""
        self._endpoints, self._cross_check, self._disk = endpoints, cross_check, disk
        self.light_client = cross_check.light_client
        self._given, self._shared, self._pid = 0, Seen(), os.getpid()
        self._verified_epoch = self._verified = 0
        self._flow = Flow(len(endpoints))
        self._readers = Readers(endpoints)
        self._asking_ledger = defaultdict[Sender, asyncio.Lock](asyncio.Lock)
        retry_loop = functools.partial(self._retry_loop, flow=self._flow)
        self._submitting = Submitting(retry_loop, self._verify_log, self._has_verified)
        self._submissions = Batcher[Request, Receipt](
            lambda: self._submitting, SUBMIT_WINDOW, self._flow.width
        )
        self._reads = Batcher[int, Record](self._reading, READ_WINDOW)

    @property
    def seen(self) -> int:
        """The highest position verified, here or by any program with this trust file. Reads are never older.

        With no trust file, raise it to carry it across a restart.
        """
        self._shared = shared = self._disk.read() if self._disk else Seen()
        return max(self._last_seen, self._reached(shared))

    @seen.setter
    def seen(self, position: int) -> None:
        self._given = max(self._given, position)

    @property
    def _last_seen(self) -> int:
        """The same, with no new look at the disk."""
        own = Seen(self._verified_epoch, self._verified)
        return max(self._given, self._reached(own), self._reached(self._shared))

    def resume(self, earlier: "AsyncClient") -> None:
        """Takes over what an earlier client has seen. With a trust file, only the position on disk counts."""
        self._given = earlier._given
        if not self._disk:
            self._verified_epoch, self._verified = earlier._verified_epoch, earlier._verified

    def _reached(self, seen: Seen) -> int:
        """Retired keys can vouch for any position, but their epoch's checkpoint shows where it ended."""
        closed = self.light_client.latest.ledger_head
        return min(seen.position, closed.position) if seen.epoch <= closed.epoch else seen.position

    @classmethod
    async def connect(cls, profile: Profile, deadline: float = DEADLINE) -> Self:
        require(profile.endpoints, "the profile names no endpoints")
        urls = list(dict.fromkeys(profile.endpoints))
        for url in urls:
            require(audience(url), f"{url!r} is not like https://host:port")
        tokens = [token_for(url, profile.token, is_first=url == urls[0]) for url in urls]
        endpoints = list(map(Endpoint, urls, tokens, tls_for(urls, profile.ca_file)))
        try:
            fence = Fence(profile.trust_file) if profile.trust_file else None
            light_client = await _first_light_client(profile, fence, endpoints, deadline)
            light_client.check()
        except BaseException:
            await asyncio.gather(*(endpoint.close() for endpoint in endpoints))
            raise
        disk = SeenFile(fence.trust_file, light_client, fence) if fence else None
        book = None
        if follows(profile) or len(endpoints) > 1:
            book = AddressBook(light_client.network, endpoints, profile, fence.trust_file if fence else None)
            book.announce(light_client.latest)
        return cls(book.in_use if book else endpoints, CrossCheck(light_client, endpoints, fence, book), disk)

    @_fenced
    async def submit(self, request: Request, deadline: float = DEADLINE) -> Receipt:
        """Sends the request, again and elsewhere if need be, until it holds a verified receipt.

        Sending a request that already has its entry returns the receipt of that entry. Any number may run at
        once. They leave in batches, in the order in which they began.
        """
        units = -(-len(bytes(request)) // UNIT_BYTES)
        receipt = await self._submissions.ask(request, units, deadline)
        logged = receipt.entry.request
        if logged == request:
            return receipt
        # Nodes answer for a used sequence before any check. The request that was meant may have settled.
        if not request.is_signed(self.light_client.network):
            raise Declined("BAD_SIGNATURE", "the request is damaged, or was signed for another network")
        if logged is not None and logged.calls_off(request, receipt.entry.time):
            raise CalledOff(receipt)
        raise SequenceTaken(receipt)

    async def submit_once(
        self,
        outbox: Outbox,
        idempotency_key: str,
        operation: Operation,
        until: int | None = None,
        deadline: float = DEADLINE,
    ) -> Receipt:
        """Has the operation executed once, however often this is called with the same key.

        Every call must give the same operation, so take its reference from `reference_of` or your records.
        After any error it is safe to call again. A refusal by the ledger is as final as a payment: to try
        again, use a new key. So is `CalledOff`.

        `until` is the request's own deadline, of which the first call's counts.
        """
        asking = self._asking_ledger[outbox.sender]
        return await KeyedCall(self, asking, outbox, idempotency_key, operation, deadline).submit(until)

    @_fenced
    async def receipt(self, sender: Sender, sequence: int, deadline: float = DEADLINE) -> Receipt | None:
        """The receipt of whatever request used that sequence.

        None if several validators know of none, which does not prove that there will be none.
        """
        call = {"sender": str(sender), "sequence": str(sequence), "min_position": str(self.seen)}

        async def attempt(endpoint: Endpoint) -> Receipt:
            answer = await endpoint.call("get_receipt", {**call})
            return await self._submitting.receipt_in(answer, sender, sequence, endpoint)

        try:
            return await self._ask(attempt, deadline)
        except Declined as declined:
            if declined.code == "NOT_FOUND":
                return None
            raise

    @_fenced
    async def balance(self, account: int, deadline: float = DEADLINE) -> VerifiedBalance:
        """A proved reading, no older than anything that this client had verified when it was called."""
        return await self._balance(account, 0, deadline)

    @_fenced
    async def balances(self, accounts: Iterable[int], deadline: float = DEADLINE) -> list[VerifiedBalance]:
        """The same for each of many accounts, in their order. Each reading has a position of its own."""
        reads = [asyncio.create_task(self._balance(account, 0, deadline)) for account in accounts]
        try:
            return await asyncio.gather(*reads)
        finally:
            for read in reads:
                read.cancel()

    async def _balance(self, account: int, at_least: int, deadline: float) -> VerifiedBalance:
        # A call that cannot be encoded would fail the rest of its batch.
        is_valid = hasattr(account, "__index__") and 0 <= account < MAX_ACCOUNTS
        require(is_valid, "an account's number is below 2^40")
        if not at_least:
            return cast(VerifiedBalance, await self._reads.ask(int(account), 1, deadline))
        reading = self._reading(at_least)
        return cast(VerifiedBalance, await self._ask(lambda each: reading.ask_one(each, account), deadline))

    def _reading(self, at_least: int = 0) -> Reading:
        return Reading(self._retry_loop, self._verify_fresh, self._has_verified, max(self.seen, at_least))

    @_fenced
    async def directory(self, deadline: float = DEADLINE) -> Directory:
        """The directory, with proof. No part of it is older than anything that this client had verified."""
        seen = self.seen

        async def attempt(endpoint: Endpoint) -> Directory:
            members: list[MemberListing] = []
            while True:
                answer = await endpoint.call(
                    "get_directory", {"from_member": len(members), "min_position": str(seen)}
                )
                page = decode(DirectoryPage, unbase64(answer.get("page")))
                head = await self._verify_fresh(page.commit_proof, seen, endpoint)
                page.verify(len(members), head)
                self._has_verified(head.position)
                members += page.listings
                if len(members) >= len(page.contents.digests):
                    return Directory(page.contents.overseer, tuple(members), page.removed)

        return await self._ask(attempt, deadline)

    @_fenced
    async def member_of(self, client: int, deadline: float = DEADLINE) -> int:
        """The member whose client this is, with proof. Details are sealed to the members of two accounts."""
        seen = self.seen

        async def attempt(endpoint: Endpoint) -> int:
            proof, head = await self._slot(Sender.client(client), seen, endpoint)
            member = proof.member(client, head)
            self._has_verified(head.position)
            return member

        return await self._ask(attempt, deadline)

    async def _slot(self, sender: Sender, seen: int, endpoint: Endpoint) -> tuple[SlotProof, LedgerHead]:
        answer = await endpoint.call("get_sequence", {"sender": str(sender), "min_position": str(seen)})
        proof = decode(SlotProof, unbase64(answer.get("proof")))
        return proof, await self._verify_fresh(proof.commit_proof, seen, endpoint)

    @_fenced
    async def limits(self, account: int, deadline: float = DEADLINE) -> AccountLimits:
        """An account's allowances, approval rule and treasury, with proof that none is left out.

        One that is set or ended during the call may be shown or not. `deadline` applies to each read.
        """
        return await (await self._notes(account, deadline))[0].limits(account)

    @_fenced
    async def queued(self, account: int, deadline: float = DEADLINE) -> Listing[int, Waiting]:
        """The queued payments that would debit an account, by position, with the same proof.

        One whose sender's key has since been replaced is listed until it ends, though it cannot settle.
        """
        (notes, owner), queue = await self._notes(account, deadline), Resolver()
        expiries = await notes.queued(owner)
        for page in await read_each(lambda at: self.log(at, 1, deadline), list(expiries)):
            queue.follow(page[0])
        own = {
            each.payment.position: replace(each, expires=expiries[each.payment.position])
            for each in queue.waiting
            if each.payment.transfer.payer == account
        }
        return Listing(own, notes.head.epoch, notes.head.position)

    @_fenced
    async def request_of(self, payment: PaymentId, deadline: float = DEADLINE) -> Request | None:
        """The request that has the reason code and sealed details of a line of a feed or a statement.

        For a netted payment, that is the one that queued it. The ledger's own entries have none.
        """
        (entry,) = await self.log(payment.position, 1, deadline)
        if entry.request and isinstance(netted := entry.request.operation, SettleNet) and entry.outcome:
            # The credits are followed by the debits.
            require(payment.index < 2 * len(netted.payments), "that set has no such payment")
            (entry,) = await self.log((netted.payments * 2)[payment.index].position, 1, deadline)
        return entry.request

    @_fenced
    async def business_days(self, deadline: float = DEADLINE) -> BusinessDays:
        """When the network's business days end, with proof. The credential must be one that may read all."""
        return await read_business_days(lambda addresses: self._records(addresses, deadline))

    async def _notes(self, account: int, deadline: float) -> tuple[BankNotes, int]:
        """Those of the account's bank, and its owner."""
        found = (await self._balance(account, 0, deadline)).account
        if found is None:
            raise LookupError(f"there is no account {account}")
        return await BankNotes.of(
            found.owner, lambda addresses: self._records(addresses, deadline)
        ), found.owner

    async def _records(self, addresses: range, deadline: float) -> tuple[bytes, LedgerHead]:
        seen = self.seen

        async def attempt(endpoint: Endpoint) -> tuple[bytes, LedgerHead]:
            answer = await endpoint.call(
                "get_records",
                {"from": str(addresses.start), "count": len(addresses), "min_position": str(seen)},
            )
            proof = decode(RecordsProof, unbase64(answer.get("records")))
            head = await self._verify_fresh(proof.commit_proof, seen, endpoint)
            records = proof.verify(addresses, head)
            self._has_verified(head.position)
            return records, head

        return await self._ask(attempt, deadline)

    @_fenced
    async def currencies(self, deadline: float = DEADLINE) -> Listing[str, CurrencyStatus]:
        """Every currency by its code, each with its proved supply. Decimals never change, and may be kept."""
        supplies: list[Supply] = []
        for account in range(FIRST_SUPPLY_ACCOUNT, FIRST_SUPPLY_ACCOUNT + MAX_CURRENCIES):
            supplies.append(cast(Supply, await self._reads.ask(account, 1, deadline)))
            if supplies[-1].status is None:
                break
        known = {each.status.currency: each.status for each in supplies if each.status}
        return Listing(known, supplies[0].head.epoch, supplies[0].head.position)

    @_fenced
    async def log(self, start: int, limit: int = 0, deadline: float = DEADLINE) -> list[Entry]:
        """At least one verified entry from that position on, and at most `limit` unless that is 0."""
        require(start >= 1, "the first entry is at position 1")

        async def attempt(endpoint: Endpoint) -> Page[list[Entry]]:
            answer = await endpoint.call("get_log", {"from": str(start), "limit": limit})
            encoded = unbase64(answer.get("page"))
            page = decode(LogPage, encoded)
            head = await self._note(await self._cross_check.verify_log(page.commit_proof, endpoint))
            page.proof.verify(page.entries, head)
            if page.entries[0].position != start:
                raise Invalid("the page starts elsewhere than was asked")
            entries = list(page.entries[: limit or None])
            self._has_verified(entries[-1].position)
            has_more = entries[-1].position < head.position
            is_scant = has_more and _is_scant(entries, encoded, limit)
            return Page(
                entries, endpoint, len(entries), start + len(entries), has_more, is_scant, head.position
            )

        self._keep_trust_fresh()
        # An honest page is scant where a file of the log ends, so such a page counts as an answer.
        return await self._readers.read(
            "log", start, attempt, lambda left: self._ask(attempt, left), deadline
        )

    @_fenced
    async def payment_proof(self, payment: PaymentId, deadline: float = DEADLINE) -> ProvePayment:
        """What a payee submits before it first returns a payment.

        If the outcome is false, call this again and submit that: the log may outgrow the first proof, but not
        the second.
        """
        seen = self.seen

        async def attempt(endpoint: Endpoint) -> ProvePayment:
            # A read of the log names no minimum position. This one waits until the node has reached ours.
            await endpoint.call("get_log", {"from": str(max(seen, 1)), "limit": 1})
            answer = await endpoint.call("get_log", {"from": str(payment.position), "limit": 1})
            page = decode(LogPage, unbase64(answer.get("page")))
            page.proof.verify(page.entries, await self._verify_fresh(page.commit_proof, seen, endpoint))
            if [entry.position for entry in page.entries] != [payment.position]:
                raise Invalid("the page is not the one entry that was asked for")
            return ProvePayment(
                payment.index, encode(page.entries[0]), LogPath(page.proof.before, page.proof.after)
            )

        return await self._ask(attempt, deadline)

    async def follow(self, start: int) -> AsyncGenerator[list[Entry], None]:
        """Page after verified page from that position on, with no gaps. It waits out any silence."""
        while True:
            entries = []
            with contextlib.suppress(OutcomeUnknown):
                entries = await self.log(start)
            if entries:
                start = entries[-1].position + 1
                yield entries

    @_fenced
    async def statement(
        self,
        account: int,
        start: int = 1,
        limit: int = 0,
        reference: bytes | None = None,
        deadline: float = DEADLINE,
    ) -> Lines:
        """What moved the account's money from that position on, or only the transfers with that reference.

        A page has the lines of at most `limit` entries, unless that is 0. Some endpoint must keep statements.
        """
        require(reference is None or len(reference) == 16, "a reference is 16 bytes")
        # It gets no trials, which an endpoint could win and then leave lines out.
        attempt = self._lines_from(account, start, limit, reference)
        return (await self._ask_for_page(attempt, deadline, self._endpoints)).content

    def _lines_from(self, account: int, start: int, limit: int, reference: bytes | None) -> Attempt[Lines]:
        seen = self.seen

        async def attempt(endpoint: Endpoint) -> Page[Lines]:
            where = {"account": str(account), "from": str(start), "min_position": str(seen)}
            fields: dict[str, str | int] = {**where, "limit": limit, "reference": (reference or b"").hex()}
            answer = await endpoint.call("get_statement", fields)
            encoded = unbase64(answer.get("postings"))
            page = decode(Postings, encoded).page
            for receipt in (posting.receipt for posting in page):
                head = await self._verify_commit(receipt.commit_proof, endpoint)
                receipt.proof.verify([receipt.entry], head)
            lines = lines_of(page, account, start, reference)
            through, following = number(answer, "position"), number(answer, "next")
            if through < seen or (following and (not lines or following <= lines[-1].position)):
                raise Invalid("the statement is older than was asked, or does not go on")
            self._has_verified(lines[-1].position if lines else 0)
            is_scant = following > 0 and _is_scant(page, encoded, limit)
            content = Lines(lines, through, following or None, number(answer, "epoch"))
            return Page(content, endpoint, len(page), following, following > 0, is_scant)

        return attempt

    @_fenced
    async def proved_statement(
        self, account: int, since: Mark | None = None, deadline: float = DEADLINE
    ) -> AccountStatement:
        """All of an account's lines after a mark, with proof that none is missing, and of every balance.

        Cut a business day out of it with `before`, and keep that day's `mark` for the next call. Without a
        mark it reads the account's whole history. It raises `Invalid` if every node leaves a line out.
        """
        since = since or Mark()
        reading = await self._balance(account, since.position, deadline)
        try:
            return await self._prove_statement(account, reading, since, deadline, self._endpoints)
        except Invalid:
            # No page shows who left a line out, and the pages may have come from several nodes.
            # They are asked at once, since the liar could take its time over each line.
            proofs = [
                asyncio.create_task(self._prove_statement(account, reading, since, deadline, [each]))
                for each in self._endpoints
            ]
            try:
                for proof in asyncio.as_completed(proofs):
                    with contextlib.suppress(Invalid, Declined, OutcomeUnknown):
                        return await proof
            finally:
                for task in proofs:
                    task.cancel()
                await asyncio.gather(*proofs, return_exceptions=True)
            raise

    async def _prove_statement(
        self, account: int, reading: VerifiedBalance, since: Mark, deadline: float, among: Sequence[Endpoint]
    ) -> AccountStatement:
        if reading.account is None:
            raise LookupError(f"there is no account {account}")
        lines: list[Line] = []
        start: int | None = since.position + 1
        while start is not None and start <= reading.position:
            attempt = self._lines_from(account, start, 0, None)
            if len(among) == 1:
                page = (await self._ask_for_page(attempt, deadline, among)).content
            else:
                page = await self._read_on(("statement", account), start, attempt, deadline)
            lines += (line for line in page.lines if line.position <= reading.position)
            start = page.next
        return AccountStatement.prove(
            reading.account, reading.epoch, reading.position, reading.time, since, lines
        )

    @_fenced
    async def accounts(self, owner: int, start: int = 0, deadline: float = DEADLINE) -> Listing[int, Account]:
        """A page of a client's accounts from that number on, which is empty if there are no more.

        It is proved that none is left out. Some endpoint must keep statements.
        """
        seen = self.seen
        fields: dict[str, str | int] = {"client": owner, "from": str(start), "min_position": str(seen)}

        async def attempt(endpoint: Endpoint) -> Page[tuple[list[int], LedgerHead]]:
            answer = await endpoint.call("get_accounts", fields)
            listed = answer.get("accounts")
            if not isinstance(listed, list) or len(listed) > MAX_LISTED_ACCOUNTS:
                raise Invalid("there is no list of accounts, or it is too long")
            numbers = [number({"account": each}, "account") for each in listed]
            proof = decode(ListProof, unbase64(answer.get("proof")))
            head = await self._verify_fresh(proof.slot.commit_proof, seen, endpoint)
            proof.verify(owner, ACCOUNTS, start, list(map(Item, numbers)), head)
            self._has_verified(head.position)
            has_more = bool(proof.path and numbers)
            is_scant = has_more and len(numbers) < MAX_LISTED_ACCOUNTS
            following = numbers[-1] + 1 if numbers else start
            return Page((numbers, head), endpoint, len(numbers), following, has_more, is_scant)

        numbers, head = await self._read_on(("accounts", owner), start, attempt, deadline)
        readings = zip(numbers, await self.balances(numbers, deadline), strict=True)
        return Listing(
            {each: read.account for each, read in readings if read.account}, head.epoch, head.position
        )

    @_fenced
    async def feed(self, owner: int, start: int = 1, deadline: float = DEADLINE) -> FeedPage:
        """The next payments and holds of a client's accounts from that position on; perhaps none yet.

        All the items of one entry come together. It is proved that none is left out, so one honest endpoint
        that keeps statements is enough.
        """
        due = time.monotonic() + deadline
        page = await self._notices(owner, start, deadline)
        if page.is_last:
            # Its proof may be old. Once the client has seen a later ledger head, no node can repeat it.
            patience = min(POLL_TIMEOUT, (due - time.monotonic()) / 2)
            await self._cross_check.ask_most(
                self._endpoints, [page.source], lambda it: self._see_head(it, patience)
            )
            if self.seen > page.head.position:
                with contextlib.suppress(OutcomeUnknown):
                    newer = await self._notices(owner, start, due - time.monotonic())
                    page = newer if len(newer.notices) >= len(page.notices) else page
        items = [item for each in page.notices for item in feed_items(each.receipt.entry, set(each.accounts))]
        following = page.notices[-1].receipt.entry.position + 1 if page.notices else start
        return FeedPage(items, following, page.head.epoch, page.head.position)

    async def _see_head(self, endpoint: Endpoint, patience: float) -> bool:
        """Raises `seen` to the endpoint's ledger head, and says whether it proved that in time."""
        with contextlib.suppress(*ATTEMPT_ERRORS):
            async with asyncio.timeout(patience):
                answer = await endpoint.call("get_balance", {"account": str(FIRST_SUPPLY_ACCOUNT)})
                balance = decode(Balance, unbase64(answer.get("proof")))
                head = await self._verify_commit(balance.commit_proof, endpoint)
                self._has_verified(head.position)
                return True
        return False

    async def _notices(self, owner: int, start: int, deadline: float) -> _Page:
        seen = self.seen

        async def attempt(endpoint: Endpoint) -> Page[_Page]:
            answer = await endpoint.call(
                "get_feed", {"client": owner, "from": str(start), "min_position": str(seen)}
            )
            encoded = unbase64(answer.get("notices"))
            page = decode(Notices, encoded).page
            proof = decode(ListProof, unbase64(answer.get("proof")))
            head = await self._verify_fresh(proof.slot.commit_proof, seen, endpoint)
            items = [Item(notice.receipt.entry.position, notice.accounts) for notice in page]
            proof.verify(owner, FEED, start, items, head)
            # Now, since a receipt may be of a later epoch, and the position would then be kept with that one.
            self._has_verified(head.position)
            for receipt in (notice.receipt for notice in page):
                receipt.proof.verify(
                    [receipt.entry], await self._verify_commit(receipt.commit_proof, endpoint)
                )
            is_last = not page or not proof.path
            following = page[-1].receipt.entry.position + 1 if page else start
            content, is_scant = _Page(page, head, is_last, endpoint), not is_last and _is_scant(page, encoded)
            return Page(content, endpoint, len(page), following, not is_last, is_scant)

        return await self._read_on(("feed", owner), start, attempt, deadline)

    @_fenced
    async def sequences(self, sender: Sender, deadline: float = DEADLINE) -> Sequences:
        """The sequences that a sender has used, with proof, and no older than anything verified before.

        A proof can still be stale, which would waste requests. So it is the newest that up to three
        validators give promptly.
        """
        return (await self._sequences_and_tags(sender, deadline))[0]

    @_fenced
    async def _sequences_and_tags(self, sender: Sender, deadline: float) -> tuple[Sequences, TagsKept]:
        """The same, with whether the ledger kept tags at that moment."""
        seen, windows = self.seen, dict[Endpoint, tuple[int, Sequences, TagsKept]]()

        async def attempt(endpoint: Endpoint) -> None:
            proof, head = await self._slot(sender, seen, endpoint)
            used = proof.sequences(sender, head)
            if used is None:
                raise Invalid("it proves that there is no such sender")
            self._has_verified(head.position)
            windows[endpoint] = head.position, used, proof.tags_kept(head)

        async def second_opinion(endpoint: Endpoint) -> None:
            try:
                await asyncio.wait_for(attempt(endpoint), MIN_TIMEOUT)
            except ATTEMPT_ERRORS as error:
                if isinstance(error, TimeoutError):
                    endpoint.eject(EJECT_SLOW)

        await self._ask(attempt, deadline)
        others = sorted((each for each in self._endpoints if each not in windows), key=lambda e: e.is_ejected)
        await asyncio.gather(*map(second_opinion, others[:SECOND_OPINIONS]))
        return max(windows.values(), key=lambda window: window[0])[1:]

    async def status(self, deadline: float = DEADLINE) -> dict[str, Any]:
        """What one validator says of itself, with no proof."""
        return await RetryLoop(self._endpoints, 0, lambda each: each.call("get_status", {})).run(deadline)

    async def close(self) -> None:
        await self._submissions.close()
        await self._reads.close()
        await self._readers.close()
        await self._cross_check.close()
        await asyncio.gather(*(endpoint.close() for endpoint in self._endpoints))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _ask(
        self, attempt: Callable[[Endpoint], Awaitable[T]], deadline: float, among: Sequence[Endpoint] = ()
    ) -> T:
        return await self._retry_loop(attempt, among=among).run(deadline)

    def _retry_loop(
        self,
        attempt: Callable[[Endpoint], Awaitable[T]],
        flow: Flow | None = None,
        among: Sequence[Endpoint] = (),
    ) -> RetryLoop[T]:
        self._keep_trust_fresh()
        return RetryLoop(among or self._endpoints, self._last_seen, attempt, flow)

    def _keep_trust_fresh(self) -> None:
        # Nothing is sent once trust has failed, since no answer could be verified.
        self.light_client.check()
        own = Seen(self._verified_epoch, self._verified)
        self._cross_check.furthest = max(self._cross_check.furthest, own, self._shared)
        self._cross_check.poll_if_due()

    async def _read_on(self, what: Hashable, start: int, attempt: Attempt[T], deadline: float) -> T:
        self._keep_trust_fresh()
        usual = functools.partial(self._ask_for_page, attempt, among=self._endpoints)
        return await self._readers.read(what, start, attempt, usual, deadline)

    async def _ask_for_page(self, attempt: Attempt[T], deadline: float, among: Sequence[Endpoint]) -> Page[T]:
        """A scant page is returned only if no better one comes.

        It would otherwise win every race against an honest endpoint's.
        """
        scant: list[Page[T]] = []

        async def ample(endpoint: Endpoint) -> Page[T]:
            page = await attempt(endpoint)
            if page.is_scant and len(among) > 1:
                scant[:] = [page]
                raise Problem("NOT_YET", "its page is scant")
            return page

        try:
            return await self._ask(ample, deadline, among=among)
        except (Declined, OutcomeUnknown):
            if scant:
                return scant[0]
            raise

    async def _verify_commit(self, commit_proof: CommitProof, by: Endpoint) -> LedgerHead:
        return await self._note(await self._cross_check.verify_commit(commit_proof, by))

    def _has_verified(self, position: int) -> None:
        self._verified = max(self._verified, position)

    async def _note(self, head: LedgerHead) -> LedgerHead:
        if head.epoch > self._verified_epoch:
            self._verified_epoch, self._verified = head.epoch, min(self._verified, head.position)
        if self._disk:
            await self._disk.keep(Seen(head.epoch, head.position))
        return head

    async def _verify_fresh(self, commit_proof: CommitProof, seen: int, by: Endpoint) -> LedgerHead:
        head = await self._verify_commit(commit_proof, by)
        if head.position < seen:
            raise Invalid("the reading is older than was asked")
        return head

    async def _verify_log(self, commit_proof: CommitProof, by: Endpoint) -> tuple[LedgerHead, CommitProof]:
        head = await self._cross_check.verify_log(commit_proof, by)
        # A checkpoint's ledger head is accepted without a look at the signatures that came with it.
        checked = head if head == self.light_client.latest.ledger_head else commit_proof
        return await self._note(head), checked


def _is_scant(page: Sequence[object], encoded: bytes, limit: int = 0) -> bool:
    """Whether a page that has more after it is shorter than an honest node with enough time would make it."""
    return len(page) < min(limit or PAGE_ENTRIES, PAGE_ENTRIES) and len(encoded) < SCANT_PAGE_BYTES


async def _first_light_client(
    profile: Profile, fence: Fence | None, endpoints: Sequence[Endpoint], deadline: float
) -> LightClient:
    digest = bytes.fromhex(profile.digest or "")
    if fence:
        with contextlib.suppress(FileNotFoundError):  # `exists` takes other errors for this one too.
            return LightClient.load(fence.trust_file, digest or None)
    require(len(digest) == 32, "there is no trust file, so the profile needs the digest of a checkpoint")
    return await RetryLoop(endpoints, 0, functools.partial(_find, digest)).run(deadline)


async def _find(digest: bytes, endpoint: Endpoint) -> LightClient:
    """The digest is what is trusted, so the checkpoint itself may come from anyone."""
    async for certified in likeliest_first(endpoint.checkpoints):
        if certified.checkpoint.digest == digest:
            return LightClient(certified.checkpoint)
    raise Problem("NOT_FOUND", f"no checkpoint has the digest {digest.hex()}; check it and the endpoints")
