"""No sender's payments keep another's waiting."""

import pytest

from epochal import BatchRefused, Done, QueuedPayment, Refusal, Resolver, Transfer, Waiting
from epochal.entry import Entry, EpochClosed, Outcome
from epochal.resolver import set_digest


def add(resolver: Resolver, first: int, legs: list[Transfer], *, is_deal: bool) -> None:
    for position, leg in enumerate(legs, first):
        resolver.add(Waiting(QueuedPayment(position, leg), 1, set_digest(legs) if is_deal else None))


def play(resolver: Resolver, outcome: Outcome) -> list[int]:
    resolver.learn(found := resolver.find({0: 50, 1: 100}), outcome)
    return [each.position for each in found]


@pytest.mark.parametrize("is_deal", [False, True])
def test_a_sender_of_many_deals_waits_one_round_for_a_busy_newcomer(*, is_deal: bool) -> None:
    resolver = Resolver()
    for first in (0, 2, 4, 6):
        add(resolver, first, [Transfer(2, 3, 5), Transfer(3, 2, 5)], is_deal=True)
    for _ in range(3):
        play(resolver, Done())
    for first, due in ((8, [8, 9]), (10, [6, 7])):
        add(resolver, first, [Transfer(4, 5, 1), Transfer(5, 4, 1)], is_deal=is_deal)
        assert play(resolver, Done()) == due


def test_a_payment_that_was_above_a_daily_cap_only_with_others_is_tried_without_them() -> None:
    add(
        resolver := Resolver(),
        0,
        [Transfer(0, 4, 90), Transfer(0, 6, 20), Transfer(1, 0, 100)],
        is_deal=False,
    )
    assert play(resolver, BatchRefused(1, Refusal.ABOVE_DAILY_CAP)) == [0, 1, 2]
    assert len(resolver.find({0: 110})) == 1
    assert play(resolver, BatchRefused(0, Refusal.NOT_OWNER)) == [2]
    assert play(resolver, BatchRefused(0, Refusal.ABOVE_DAILY_CAP)) == [1]
    assert not resolver.find({0: 50})


@pytest.mark.parametrize("is_deal", [False, True])
def test_payments_settle_while_their_senders_keep_dealing_with_others(*, is_deal: bool) -> None:
    resolver, settled = Resolver(), list[int]()
    for first in range(10, 200, 10):
        add(resolver, first, [Transfer(2, 3, first), Transfer(3, 2, first)], is_deal=True)
        add(resolver, first + 2, [Transfer(4, 5, first), Transfer(5, 4, first)], is_deal=True)
        if first == 30:
            add(resolver, 34, [Transfer(2, 4, 1), Transfer(4, 2, 1)], is_deal=is_deal)
            add(resolver, 36, [Transfer(2, 9, 0)], is_deal=False)
        settled += play(resolver, Done())
    assert {34, 36} <= set(settled)


@pytest.mark.parametrize("amounts", [[2**63], [2**62, 2**62 + 1]])
def test_what_no_set_can_hold_is_not_tried_after_the_move_to_version_3(amounts: list[int]) -> None:
    add(resolver := Resolver(), 0, [Transfer(2, 2, each) for each in amounts], is_deal=len(amounts) > 1)
    for version, found in ((2, len(amounts)), (3, 0)):
        resolver.follow(Entry(5, 1, 0, EpochClosed((), version)))
        assert len(resolver.find({})) == found
    add(resolver, 6, [Transfer(2, 2, 2**63 - 1)], is_deal=False)
    assert play(resolver, Done()) == [6]
