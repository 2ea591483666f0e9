"""A standby's claims at the writer, over a channel that loses and delays messages."""

import random

import pytest

from spotmesh.ledger.claims import ClaimHolder, ClaimTable
from spotmesh.ledger.forwarded_claims import ClaimSender, StandbyClaims
from spotmesh.protocol.ledger import Verdict


@pytest.mark.parametrize("seed", range(100))
def test_writer_ends_with_exactly_the_standbys_claims(seed):
    rng, standby_table, writer_table = random.Random(seed), ClaimTable(), ClaimTable()
    holder, sender = ClaimHolder(standby_table), ClaimSender(standby_table)
    receiver, messages, replies = StandbyClaims(writer_table, 0), [], []
    ClaimHolder(writer_table).acquire_claim(1000, b"0")
    for _ in range(200):
        step, token = rng.random(), rng.randrange(1, 12)
        if step < 0.2:
            holder.acquire_claim(token, b"%d" % (token % 6))
        elif step < 0.35:
            holder.release_claims([token])
        elif step < 0.6:
            messages.append(sender.build_changes())
        elif step < 0.8 and messages:
            replies += filter(None, [receiver.apply_changes(rng.choice(messages[-3:]), 0)])
        elif step < 0.98 and replies:
            sender.apply_reply(rng.choice(replies[-3:]))
        elif step >= 0.98:
            receiver.holder.release_all_claims()
            receiver = StandbyClaims(writer_table, 0)
        assert sender.get_verdict(6, b"0") is not Verdict.GRANTED
    for _ in range(3):
        sender.apply_reply(receiver.apply_changes(sender.build_changes(), 0))
    assert writer_table.tokens == standby_table.tokens | {b"0": 1000}
    assert not (sender.has_changes or sender.is_awaiting_reply)


def test_claim_that_has_moved_to_another_link_outlasts_the_previous_one():
    table = ClaimTable()
    previous, current = ClaimHolder(table), ClaimHolder(table)
    assert previous.acquire_claim(1, b"id") and current.acquire_claim(1, b"id")
    previous.release_all_claims()
    assert not previous.acquire_claim(2, b"id")
    current.release_claims([1])
    assert previous.acquire_claim(2, b"id")
