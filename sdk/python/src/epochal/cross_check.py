"""Keeps the light client up to date from several validators, so that one honest validator is enough to reveal
a close that the others hide, or a fork."""

import asyncio
import itertools
import math
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

from . import limits
from .certificates import CertifiedCheckpoint, LedgerHead
from .endpoint import Endpoint
from .errors import Invalid
from .proofs import CommitProof
from .retry_loop import ATTEMPT_ERRORS, LIES
from .trust import Behind, Conflict, Diverges, Expired, LightClient


class CrossCheck:
    def __init__(
        self, light_client: LightClient, endpoints: Sequence[Endpoint], trust_file: Path | None
    ) -> None:
        self.light_client, self._trust_file = light_client, trust_file
        self._turns, self._width = itertools.cycle(endpoints), min(len(endpoints), limits.POLL_WIDTH)
        self._poll: asyncio.Task[None] | None = None
        self._comparisons: dict[Endpoint, asyncio.Task[bool]] = {}
        self._due = -math.inf
        self._heard_since = -math.inf
        """When the poll that last ended began, by the system's clock, which runs through a suspension."""

    def poll_if_due(self) -> asyncio.Task[None]:
        """Returns the latest poll."""
        if self._poll is None or (self._poll.done() and time.monotonic() >= self._due):
            self._due = time.monotonic() + limits.POLL_GAP
            self._poll = asyncio.create_task(self._run_poll())
        return self._poll

    async def verify_commit(self, commit_proof: CommitProof, sender: Endpoint) -> LedgerHead:
        """Whoever sent a commit proof of a later epoch has the checkpoints up to it."""
        # The light client may have slept through a close, after which retired keys could forge answers.
        while not 0 <= time.time() - self._heard_since < limits.POLL_STALE:
            self._due = -math.inf
            await asyncio.shield(self.poll_if_due())
        while True:
            try:
                return self.light_client.verify_commit(commit_proof)
            except Behind:
                page, _ = await sender.checkpoints(self.light_client.latest.epoch + 1)
                if not page:
                    raise
                await self._update_or_find_fork(page, sender)

    async def close(self) -> None:
        tasks = [task for task in (self._poll, *self._comparisons.values()) if task]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _run_poll(self) -> None:
        """Ends when most have answered and caught up, or all have ended: a forger may be the fastest."""
        began, epoch, answers = time.time(), self.light_client.latest.epoch, 0
        for endpoint in itertools.islice(self._turns, self._width):
            if endpoint not in self._comparisons or self._comparisons[endpoint].done():
                self._comparisons[endpoint] = asyncio.create_task(self._try_to_compare(endpoint))
        running = [task for task in self._comparisons.values() if not task.done()]
        for answered in asyncio.as_completed(running):
            answers += await answered
            if answers > len(running) // 2:
                await asyncio.wait(running, timeout=limits.POLL_GRACE)
                break
        else:
            if self.light_client.latest.epoch > epoch:
                return  # Time may have run out in the middle of a long list of checkpoints.
        self._heard_since = began

    async def _try_to_compare(self, endpoint: Endpoint) -> bool:
        try:
            async with asyncio.timeout(limits.POLL_TIMEOUT):
                return await self._compare(endpoint)
        except (Conflict, Expired):
            pass  # The light client itself now says so to every call.
        except ATTEMPT_ERRORS as error:
            if isinstance(error, LIES):
                endpoint.eject(limits.EJECT_BYZANTINE)
            return False
        return True

    async def _compare(self, endpoint: Endpoint) -> bool:
        """Returns whether the validator says that it has caught up."""
        ours = self.light_client.latest.epoch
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
                if self._trust_file:
                    self.light_client.merge(self._trust_file)
