"""Keeps the light client up to date from several validators, so that one honest validator is enough to reveal
a close that the others hide, or a fork."""

import asyncio
import contextlib
import itertools
import logging
import math
import os
import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence

from . import limits
from .address_book import AddressBook
from .certificates import CertifiedCheckpoint, Checkpoint, LedgerHead
from .endpoint import Endpoint, Problem
from .errors import EpochalError, Invalid, OutcomeUnknown
from .fence import BehindRenewal, Fence
from .holders import LogHolders, enough_of
from .owners import Owners
from .proofs import CommitProof
from .retry_loop import ATTEMPT_ERRORS, LIES, Unconfirmed
from .seen import Seen
from .trust import Behind, Conflict, Diverges, Expired, LightClient


class CrossCheck:
    def __init__(
        self,
        light_client: LightClient,
        endpoints: Sequence[Endpoint],
        fence: Fence | None,
        book: AddressBook | None,
    ) -> None:
        self.light_client, self._fence, self._book = light_client, fence, book
        self.furthest = Seen()
        """The furthest ledger head that the client has verified. It takes no older directory."""
        self._updating: asyncio.Task[None] | None = None
        self._catching_up = asyncio.Lock()
        self._endpoints, self._turns = endpoints, itertools.cycle(endpoints)
        self._owners = Owners(endpoints, fence.trust_file if fence else None)
        self._rejecting: set[Endpoint] = set()
        self._holders = LogHolders(endpoints)
        self._stragglers: set[asyncio.Task[bool]] = set()
        self._shortfall = "they are slow to answer"
        """Why the last poll that failed found too few."""
        self._poll: asyncio.Task[None] | None = None
        self._comparisons: dict[Endpoint, asyncio.Task[bool]] = {}
        self._due, self._began = -math.inf, 0.0
        self._is_saved = fence is None or os.path.exists(fence.trust_file)
        self._heard_since = -math.inf
        """When the last poll that found enough began, by the system's clock, which runs in a suspension."""
        self._has_failed = False

    def poll_if_due(self) -> asyncio.Task[None]:
        """Returns the latest poll."""
        if self._poll is None or (self._poll.done() and time.monotonic() >= self._due):
            self._due = time.monotonic() + limits.POLL_GAP
            self._poll = asyncio.create_task(self._run_poll())
        return self._poll

    async def admit(self, deadline: float) -> int:
        """Begins a call, unless a renewal has fenced this client off.

        Returns the epoch of the oldest checkpoint under which the call can verify anything, for `release`.
        """
        if self._fence:
            self.light_client.check()
            if self._is_behind(self._fence):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(deadline), self._catching_up:
                        await self._catch_up(self._fence)
                self._fence.check(self.light_client)
        return self.light_client.latest.epoch

    def release(self, admitted_at: int) -> None:
        """Ends a call. What it verified before trust had reached a renewal's checkpoint may be forged."""
        with contextlib.suppress(BehindRenewal):
            if not self._fence or admitted_at >= self._fence.check(self.light_client):
                return
        raise OutcomeUnknown("trust was renewed during the call; it is safe to resend the same") from None

    def _is_behind(self, fence: Fence) -> bool:
        try:
            fence.check(self.light_client)
        except BehindRenewal:
            return True
        return False

    async def _catch_up(self, fence: Fence) -> None:
        if not self._is_behind(fence):
            return
        waiting = {asyncio.create_task(self._try_to_compare(each)) for each in self._endpoints}
        try:
            while waiting and self._is_behind(fence):
                _, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in waiting:
                task.cancel()

    async def verify_commit(self, commit_proof: CommitProof, sender: Endpoint) -> LedgerHead:
        """The light client may have slept through a close, after which retired keys could forge answers.

        So nothing is believed unless enough endpoints that have caught up have lately been asked.
        """
        is_fresh = await self._await_fresh_poll()
        head = await self._verify(commit_proof, sender)
        if not is_fresh:
            raise Unconfirmed(self._shortfall)
        return head

    async def verify_log(self, commit_proof: CommitProof, sender: Endpoint) -> LedgerHead:
        """The same, for a caller that relies on the head's log alone.

        That needs no fresh poll if enough endpoints hold the same log, so receipts can be had in a halt.
        """
        is_fresh = self._is_fresh() if self._has_failed else await self._await_fresh_poll()
        head = await self._verify(commit_proof, sender)
        if not (is_fresh or await self._holders.are_enough(head, sender)):
            self.poll_if_due()
            raise Unconfirmed(self._shortfall)
        return head

    async def ask_most(
        self,
        asked: Collection[Endpoint],
        answered: list[Endpoint],
        ask: Callable[[Endpoint], Awaitable[bool]],
    ) -> None:
        """Asks each, until those that have `answered` are enough to vouch and the rest are a minority.

        One such question at a time is left open for the rest, so that a slow endpoint is still heard.
        """

        async def add(endpoint: Endpoint) -> bool:
            if has_answered := await ask(endpoint):
                answered.append(endpoint)
            return has_answered

        def are_most() -> bool:
            is_most = 2 * len(answered) > len(asked) or (self._book and self._book.is_quorum(answered))
            return bool(is_most) and self._why_too_few(answered) is None

        waiting = {asyncio.create_task(add(each)) for each in asked if each not in answered}
        try:
            while waiting and not are_most():
                done, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    task.result()
            if all(task.done() for task in self._stragglers):
                self._stragglers, waiting = waiting, set()
        finally:
            for task in waiting:
                task.cancel()

    def _count_own(self, heard: Collection[Endpoint]) -> int:
        """How many of its own endpoints are among these, or have departed and are stood in for by them."""
        departed = self._book.stood_in_for(heard, self._owners) if self._book else ()
        return len({*heard, *departed}.intersection(self._endpoints))

    def _why_too_few(self, heard: Collection[Endpoint]) -> str | None:
        """None if these are half of its endpoints, or one of them and a quorum."""
        own, count = self._count_own(heard), len(set(self._endpoints))
        if own >= enough_of(count):
            return None
        why = self._book.why_no_quorum(heard, self.light_client) if self._book else "it has no other endpoint"
        lack = (
            f"{own} of {count}, where it takes {enough_of(count)}. No quorum makes up for them, since {why}"
        )
        if urls := ", ".join([each.url for each in self._endpoints if each in self._rejecting][:8]):
            advice = f"This credential is rejected at {urls}: "
            advice += "have it listed there, or take those out of the profile"
        else:
            advice = "If banks have left or moved, put their present endpoints in the profile"
        return why and f"{lack}. {advice}"

    def _is_fresh(self, within: float = limits.POLL_STALE) -> bool:
        return 0 <= time.time() - self._heard_since < within

    async def _await_fresh_poll(self) -> bool:
        if not self._is_fresh():
            self._due = -math.inf
            await asyncio.shield(self.poll_if_due())
        return self._is_fresh()

    async def _verify(self, commit_proof: CommitProof, sender: Endpoint) -> LedgerHead:
        """Whoever sent a commit proof of a later epoch has the checkpoints up to it."""
        # A page may have thousands, which must hold up neither its own deadline nor other calls.
        await asyncio.sleep(0)
        while True:
            try:
                return self.light_client.verify_commit(commit_proof)
            except Behind:
                page, _ = await sender.checkpoints(self.light_client.latest.epoch + 1)
                if not page:
                    raise
                await self._update_or_find_fork(page, sender)

    async def close(self) -> None:
        others = *self._comparisons.values(), *self._holders.findings.values(), *self._stragglers
        tasks = [task for task in (self._poll, self._updating, *others) if task]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        if self._book:
            await asyncio.gather(*(endpoint.close() for endpoint in self._book.listed))

    async def _run_poll(self) -> None:
        """Ends when most have answered and caught up, or all have ended: a forger may be the fastest.

        Between the polls of all, a few are asked in turn, to hear of a close sooner.
        """
        self._began, count = time.time(), len(self._endpoints)
        width = min(count, limits.POLL_WIDTH) if self._is_fresh(limits.POLL_STALE / 2) else count
        running = self._start_comparing(itertools.islice(self._turns, width))
        if width < count:
            return
        caught_up = await _await_caught_up(running, lambda some: len(some) > count // 2)
        await self._owners.save()
        book, enough = self._book, enough_of(count)
        if book and len(caught_up) < enough:
            # A quorum does not end this wait, since any of the rest may yet tell of a close.
            running = self._start_comparing(book.listed)
            count += len(running)
            caught_up += await _await_caught_up(
                running, lambda more: self._count_own(caught_up + more) >= enough
            )
        shortfall, vouched = self._why_too_few(caught_up), self.light_client.latest
        is_enough, self._shortfall = shortfall is None, shortfall or self._shortfall
        if book:
            if is_enough and (self._updating is None or self._updating.done()):
                # A program may end after one call, so that waits a little for what the next run will need.
                self._updating = asyncio.create_task(self._update_book(book, vouched, caught_up))
                await asyncio.wait([self._updating], timeout=limits.DIRECTORY_WAIT)
            book.announce(self.light_client.latest)
        if is_enough:
            self._heard_since, self._has_failed = self._began, False
        else:
            # The next poll may follow at once, so this bounds the rate of new connections.
            pause = limits.POLL_GRACE * math.ceil(count / limits.POLL_WIDTH)
            await asyncio.sleep(min(pause, limits.MAX_POLL_PAUSE))
            self._has_failed = True
            if not self._is_fresh():
                self._due = -math.inf

    def _start_comparing(self, endpoints: Iterable[Endpoint]) -> dict[asyncio.Task[bool], Endpoint]:
        self._comparisons = {each: task for each, task in self._comparisons.items() if not task.done()}
        running = {}
        for endpoint in endpoints:
            if endpoint not in self._comparisons:
                self._comparisons[endpoint] = asyncio.create_task(self._try_to_compare(endpoint))
            running[self._comparisons[endpoint]] = endpoint
        return running

    async def _update_book(self, book: AddressBook, vouched: Checkpoint, sources: list[Endpoint]) -> None:
        for source in sources:
            if await self._read_directory(book, vouched, source):
                break
        book.announce(self.light_client.latest)
        await asyncio.to_thread(book.save)

    async def _read_directory(self, book: AddressBook, vouched: Checkpoint, source: Endpoint) -> bool:
        # A position of an epoch that has closed may be forged, and every answer is later than its true ones.
        min_position = self.furthest.position if self.furthest.epoch > self.light_client.latest.epoch else 0
        try:
            head = await book.read(source, min_position, vouched, self._owners, self._verify)
            self.furthest = max(self.furthest, Seen(head.epoch, head.position))
            await book.read_term(source, vouched, self._verify)
        except (EpochalError, TimeoutError):
            return False
        return True

    async def _try_to_compare(self, endpoint: Endpoint) -> bool:
        is_rejected = False
        try:
            async with asyncio.timeout(limits.POLL_TIMEOUT):
                return await self._compare(endpoint)
        except (Conflict, Expired):
            pass  # The light client itself now says so to every call.
        except ATTEMPT_ERRORS as error:
            if isinstance(error, LIES):
                endpoint.eject(limits.EJECT_BYZANTINE)
            elif isinstance(error, TimeoutError):
                endpoint.eject(limits.EJECT_SLOW)
            is_rejected = isinstance(error, Problem) and error.code == "UNAUTHENTICATED"
            return False
        finally:
            (self._rejecting.add if is_rejected else self._rejecting.discard)(endpoint)
        return True

    async def _compare(self, endpoint: Endpoint) -> bool:
        """Returns whether the validator says that it has caught up."""
        ours, began = self.light_client.latest.epoch, self._began
        page, theirs, is_caught_up = await endpoint.latest_checkpoints(ours)
        if not page:
            # It is behind us, or else we were led down a rival history that is longer than the true one.
            page, _ = await endpoint.checkpoints(max(min(theirs, ours) - 1, 0))
        while page:
            await self._update_or_find_fork(page, endpoint)
            following = page[-1].checkpoint.epoch + 1
            if not ours < following < theirs:
                break
            page, _ = await endpoint.checkpoints(following)
        if is_caught_up:
            endpoint.caught_up_at = began
            self._owners.note(endpoint)
        return is_caught_up

    async def _update_or_find_fork(self, page: list[CertifiedCheckpoint], sender: Endpoint) -> None:
        try:
            self._update(page)
        except Diverges:
            # At the fork, the light client either overrules the other history or stops with the evidence.
            epoch = self.light_client.pinned.epoch + 1
            while epoch <= self.light_client.latest.epoch and (page := (await sender.checkpoints(epoch))[0]):
                self._update(page)
                epoch += len(page)
            raise Invalid("its checkpoints do not follow one another") from None

    def _update(self, page: Iterable[CertifiedCheckpoint]) -> None:
        changed = False
        try:
            for certified in page:
                changed |= self.light_client.update(certified)
        except Conflict:
            changed = True
            raise
        finally:
            if changed:
                # A checkpoint that one validator gave is held against the others' at once.
                self._due = -math.inf
                self._is_saved = False
            self._save()

    def _save(self) -> None:
        """What fails is tried again at the next poll. Calls meet a full disk as they save their position."""
        if self._fence and not self._is_saved:
            try:
                self.light_client.merge(self._fence.trust_file, self._fence, limits.LOCK_TIMEOUT)
                self._is_saved = True
            except OutcomeUnknown:
                pass  # The record of renewals cannot be read, and every call says so.
            except OSError as error:
                logging.getLogger("epochal").error("cannot write %s: %s", self._fence.trust_file, error)


async def _await_caught_up(
    running: dict[asyncio.Task[bool], Endpoint], suffice: Callable[[list[Endpoint]], bool]
) -> list[Endpoint]:
    """Those that have caught up, the fastest first. Once they suffice, the rest get only a moment."""
    waiting, caught_up = set(running), list[Endpoint]()
    while waiting and not suffice(caught_up):
        done, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
        caught_up += (running[task] for task in done if task.result())
    if waiting:
        await asyncio.wait(waiting, timeout=limits.POLL_GRACE)
    return caught_up
