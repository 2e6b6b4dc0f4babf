"""Where the members' nodes are, by the latest directory that was proved. `docs/formats.md` has the rules.

A member can list any address. So a listing speaks only for its own member: it never replaces an endpoint that
the client was given, nor another member's, and the token that goes there is good only at that member's nodes.
"""

import asyncio
import contextlib
import functools
import re
import ssl
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TypeVar

import httpx

from . import limits
from .access import accepting, audience, certificates_for, is_plain_token, token_for
from .certificates import Checkpoint, LedgerHead, Seat
from .codec import U64, Hash, decode, decode_prefix, encode
from .directory import DirectoryPage
from .endpoint import Endpoint, unbase64
from .errors import Invalid, Malformed
from .operations import ApiEndpoint
from .owners import Owners
from .profile import Profile
from .proofs import CommitProof, RecordsProof
from .side_files import overwrite, short_digest
from .slots import Tables
from .trust import LightClient

_MAGIC = b"epochal endpoints 1\n"
_TERM_MAGIC = b"epochal term 1\n"
_FIRST_LEAF = range(16)
_Verify = Callable[[CommitProof, Endpoint], Awaitable[LedgerHead]]


@dataclass(frozen=True)
class _Listings:
    network: Hash
    digests: tuple[Hash, ...] = ()
    members: tuple[tuple[ApiEndpoint, ...], ...] = ()
    seats: tuple[Seat, ...] = ()
    """The committee when these were vouched for. A later checkpoint may seat only its forger."""
    departed: tuple[str, ...] = ()
    """The audiences of the client's own endpoints that it has seen leave or move, in order."""

    def seated(self) -> set[tuple[int, ApiEndpoint]]:
        seated = {seat.member for seat in self.seats}
        return {(member, each) for member, own in enumerate(self.members) if member in seated for each in own}


@dataclass(frozen=True)
class _Term:
    """Until when a quorum may vouch at the endpoints of some listings.

    Listings may come from the file of another profile, or from before a renewal of trust. So this is kept for
    one set of endpoints only, and names what their own poll has vouched for.
    """

    network: Hash
    closed: U64
    """The epoch of the checkpoint that seated the committee."""
    digests: tuple[Hash, ...]
    overdue_at: U64


@dataclass(frozen=True)
class _Header:
    tables: Tables
    epoch_seconds: U64


_Saved = TypeVar("_Saved", _Listings, _Term)


class AddressBook:
    def __init__(
        self, network: bytes, given: Sequence[Endpoint], profile: Profile, trust_file: Path | None
    ) -> None:
        self.in_use = list(given)
        """Where calls go: the endpoints that were given, and then the committee's. It changes in place."""
        self._given, self._token = given, profile.token
        self._ca_content = Path(profile.ca_file).read_bytes() if profile.ca_file else None
        self._follows = follows(profile)
        own = set(filter(None, (audience(each.url) for each in given)))
        name = short_digest(own)
        suffixes = [f".endpoints-{name}"] + [".endpoints"] * self._follows
        self._paths = list(map(trust_file.with_suffix, suffixes)) if trust_file else []
        """The file of this set of endpoints, and then the common one if the client follows the committee."""
        self._term_path = trust_file and trust_file.with_suffix(f".term-{name}")
        self._term = _load(_Term, _TERM_MAGIC, self._term_path, network) if self._term_path else None
        self._saved_term = self._term
        self._members: list[dict[ApiEndpoint, Endpoint]] = []
        found, none = [_load(_Listings, _MAGIC, path, network) for path in self._paths], _Listings(network)
        self._saved = (found[0] if found and all(found) else None) or none
        self._listings = max(filter(None, found), key=lambda it: len(own & {*it.departed}), default=none)
        self._connect()

    @property
    def listed(self) -> set[Endpoint]:
        """Every member's, seated or not, since the client may have missed the close that gave it a seat."""
        return {endpoint for own in self._members for endpoint in own.values()} - set(self._given)

    def stood_in_for(self, caught_up: Collection[Endpoint], owners: Owners) -> set[Endpoint]:
        """Its own that have departed, if these are enough of the committee.

        One that has named its member needs only that member, whose word it always was.
        """
        seats, (there, held, whole) = self._listings.seats, self._weigh(caught_up)
        # Seats count too, or else one large bank would stop the client for good by moving.
        are_two_thirds = 3 * held >= 2 * whole or 3 * len(there) >= 2 * len(seats)
        are_enough = len(there) >= min(2, len(seats)) and 2 * held >= whole and are_two_thirds
        return {
            each
            for each in self._given
            if self._follows
            and audience(each.url) in self._listings.departed
            and (are_enough or any(owners.confirms(each.url, self._audience_of(it.member)) for it in there))
        }

    def is_quorum(self, endpoints: Collection[Endpoint]) -> bool:
        """Whether these speak for a quorum of the last vouched committee."""
        _, held, whole = self._weigh(endpoints)
        return 3 * held > 2 * whole

    def why_no_quorum(self, caught_up: Collection[Endpoint], trust: LightClient) -> str | None:
        """None if these are one of the client's own and a quorum of a committee that is not overdue."""
        term, listings = self._term, self._listings
        seating = term and term.digests == listings.digests and trust.held(term.closed)
        if not term or not seating or seating.next != listings.seats:
            return "this client has yet to learn where the committee is"
        if time.time_ns() // 1000 >= term.overdue_at:
            return "the last committee that this client knows may have retired"
        if not self.is_quorum(caught_up):
            _, held, whole = self._weigh(caught_up)
            return f"only {100 * held // whole}% of the stake vouches at listed endpoints"
        is_own_there = any(each in caught_up for each in self._given)
        return None if is_own_there else "one of the profile's endpoints must vouch with it"

    def _weigh(self, endpoints: Collection[Endpoint]) -> tuple[list[Seat], int, int]:
        """The seats whose members list one of these, their stake, and the whole committee's.

        Anyone on the way can answer at a plain address. It counts only if the whole profile is no safer.
        """
        is_all_plain = all(_is_plain(each.url) for each in self._given)
        sure = {each for each in endpoints if is_all_plain or not _is_plain(each.url)}
        there = [seat for seat in self._listings.seats if not sure.isdisjoint(self._of(seat.member))]
        return there, sum(seat.stake for seat in there), sum(seat.stake for seat in self._listings.seats)

    def announce(self, latest: Checkpoint) -> None:
        """Uses one endpoint of each seat, so that no member counts twice among those that decline a call."""
        seats = filter(None, (self._of(seat.member) for seat in latest.next))
        best = (max(own, key=lambda each: each.caught_up_at) for own in seats)
        self.in_use[:] = dict.fromkeys([*self._given, *best])

    async def read(
        self,
        source: Endpoint,
        min_position: int,
        vouched: Checkpoint,
        owners: Owners,
        verify: _Verify,
    ) -> LedgerHead:
        """Brings the book up to date. The first page shows whether anything has changed."""
        pages: list[DirectoryPage] = []
        seats = vouched.next
        members: list[tuple[ApiEndpoint, ...]] = []
        while not pages or len(members) < len(pages[0].contents.digests):
            async with asyncio.timeout(limits.POLL_TIMEOUT):
                answer = await source.call(
                    "get_directory", {"from_member": len(members), "min_position": str(min_position)}
                )
                pages.append(page := decode(DirectoryPage, unbase64(answer.get("page"))))
                head = await verify(page.commit_proof, source)
            page.verify(len(members), head)
            if head.epoch > vouched.epoch + 1:
                raise Invalid("nobody has vouched for the directory's committee")
            if head.position < min_position or page.contents.digests != pages[0].contents.digests:
                raise Invalid("the directory is older than was asked, or has changed between pages")
            if (page.contents.digests, seats) == (self._listings.digests, self._listings.seats):
                return head
            members += (listing.endpoints for listing in page.listings)
        before = self.listed
        new = _Listings(self._listings.network, page.contents.digests, tuple(members), seats)
        unlisted = {
            audience(each.url)
            for member, each in self._listings.seated() - new.seated()
            if not owners.denies(each.url, self._audience_of(member))
        }
        departed = filter(None, unlisted & {audience(each.url) for each in self._given})
        self._listings = replace(new, departed=tuple(sorted({*self._listings.departed, *departed})))
        self._connect()
        await asyncio.gather(*(gone.close() for gone in before - self.listed))
        return head

    async def read_term(self, source: Endpoint, vouched: Checkpoint, verify: _Verify) -> None:
        """Learns when the epoch after this checkpoint is overdue, once the directory was read under it."""
        listings = self._listings
        if self._term and (self._term.closed, self._term.digests) == (vouched.epoch, listings.digests):
            return
        async with asyncio.timeout(limits.POLL_TIMEOUT):
            answer = await source.call("get_records", {"count": len(_FIRST_LEAF)})
            proof = decode(RecordsProof, unbase64(answer.get("records")))
            head = await verify(proof.commit_proof, source)
        if head.epoch > vouched.epoch + 1:
            raise Invalid("nobody has vouched for the rules' committee")
        length = decode_prefix(_Header, proof.verify(_FIRST_LEAF, head)).epoch_seconds
        lasts = length + min(max(length, limits.OVERRUN[0]), limits.OVERRUN[1])
        overdue_at = min(vouched.ledger_head.time + lasts * 10**6, 2**64 - 1)
        self._term = _Term(listings.network, vouched.epoch, listings.digests, overdue_at)

    def save(self) -> None:
        """It takes no lock, since any writer's listings will do. If it fails, the next call tries again."""
        listings, term = self._listings, self._term
        with contextlib.suppress(OSError):
            if listings != self._saved:
                for path in self._paths:
                    overwrite(path, _MAGIC + encode(listings))
                self._saved = listings
            if self._term_path and term != self._saved_term:
                overwrite(self._term_path, _TERM_MAGIC + encode(term))
                self._saved_term = term

    def _audience_of(self, member: int) -> str:
        return f"member {member} of {self._listings.network.hex()}"

    def _of(self, member: int) -> list[Endpoint]:
        return list(self._members[member].values()) if member < len(self._members) else []

    def _connect(self) -> None:
        """An endpoint that stays keeps its health and its connections."""
        old, self._members, tls = dict(enumerate(self._members)), [], functools.cache(accepting)
        for member, listed in enumerate(self._listings.members):
            found = {
                each: old.get(member, {}).get(each) or self._endpoint(member, each, tls) for each in listed
            }
            self._members.append({each: endpoint for each, endpoint in found.items() if endpoint})

    def _endpoint(
        self, member: int, listed: ApiEndpoint, tls: Callable[[str | None], ssl.SSLContext]
    ) -> Endpoint | None:
        """A client whose own endpoints all have TLS sends nothing in the clear."""
        is_plain = _is_plain(listed.url)
        alike = [given for given in self._given if _is_plain(given.url) == is_plain]
        if audience(listed.url) is None or (is_plain and not alike):
            return None
        pem = (
            None if is_plain else "".join(ssl.DER_cert_to_PEM_cert(each.der) for each in listed.certificates)
        )
        for given in (each for each in alike if audience(each.url) == audience(listed.url)):
            accepted = certificates_for(given.url, self._ca_content) if self._ca_content else None
            if is_plain or _bodies(accepted) == _bodies(pem):
                return given
        if not self._follows:
            return None
        token = token_for(listed.url, self._token, is_first=False, member=self._audience_of(member))
        # A member may list a server that is no node, so it does not get to choose the path that is called.
        origin = f"{'http' if is_plain else 'https'}://{audience(listed.url)}"
        try:
            return Endpoint(origin, token, tls(pem or None), is_listed=True)
        except (ssl.SSLError, httpx.InvalidURL, ValueError):
            return None  # A member can list anything, and that must fail no call.


def follows(profile: Profile) -> bool:
    """Whether a client calls endpoints that it was not given. If not, its book only weighs its own."""
    return profile.follow_committee and not is_plain_token(profile.token)


def _load(kind: type[_Saved], magic: bytes, path: Path, network: bytes) -> _Saved | None:
    """They can be read again from the network, so a file that cannot be used counts as none."""
    with contextlib.suppress(OSError, Malformed):
        if (data := path.read_bytes()).startswith(magic):
            saved = decode(kind, data.removeprefix(magic))
            if saved.network == network:
                return saved
    return None


def _is_plain(url: str) -> bool:
    return url.lower().startswith("http:")


def _bodies(pem: str | None) -> list[str]:
    return re.findall("-----BEGINCERTIFICATE-----([^-]*)", "".join((pem or "").split()))
