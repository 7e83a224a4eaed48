"""Under overload a share of the conversations is turned away, and the rest are served whole."""

from collections import Counter
from random import Random

import pytest

from kvpact import Pressure
from kvpact.client.shedding import RECENT_BLOCKS, Conversations, lot
from kvpact.ipc.channel import SHARES, TURNED_AWAY


def submit(executor, share, kind, *call, **options):
    """As if the leader had just announced that share."""
    executor._calls.words[TURNED_AWAY] = int(share * SHARES)
    options |= {"if_absent": True} if kind == "offload" else {}
    submission = getattr(executor, kind)(*call, **options)
    submission.result(20)
    return submission


@pytest.mark.parametrize("stride", [1, 1 << 16, 1 << 32])
@pytest.mark.parametrize("kind", ["match", "offload", "reload", "lookup"])
def test_the_share_holds_whatever_the_gaps_between_ids(cluster, kind, stride):
    [executor] = cluster.replica(1).ranks
    slots = [[0]] * (kind in ("offload", "reload"))
    made = [submit(executor, 0.25, kind, n * stride, [b"same"], *slots) for n in range(200)]
    assert 25 < sum(submission.pressure is Pressure.OVERLOADED for submission in made) < 75


def test_what_follows_a_match_that_was_let_in_is_never_turned_away(cluster):
    [executor] = cluster.replica(1).ranks
    done = executor.match(1, [b"one"]).result(20)
    assert submit(executor, 1, "match", 2, [b"two"], after=done).accepted
    assert submit(executor, 1, "offload", 1, done.keys, [0]).accepted
    assert submit(executor, 1, "reload", 1, done.keys, [0]).accepted


@pytest.mark.parametrize("prompt_blocks", [0, 1, 40, 1000])
def test_a_conversation_keeps_its_lot_from_turn_to_turn_and_a_prompt_decides_none(prompt_blocks):
    rng, ranks = Random(prompt_blocks), [Conversations(), Conversations()]
    prompts = [[rng.randbytes(8) for _ in range(prompt_blocks)] for _ in range(3)]
    chats = [
        rng.choice(prompts) + [rng.randbytes(8) for _ in range(1 + prompt_blocks // 3)]
        for _ in range(300)
    ]
    for chat in chats[::-1]:  # rank 0 has learned the prompts from other requests than rank 1
        ranks[0].identify(chat)
    for chat in chats:
        ranks[1].identify(chat)
    admitted = Counter()
    for _ in range(4):
        for number, chat in enumerate(chats):
            chat += [rng.randbytes(8) for _ in range(rng.randint(1, 30))]
            [block] = {rank.identify(chat) for rank in ranks}
            assert block in chat[prompt_blocks:]
            admitted[number] += lot(block) >= SHARES // 2
    assert set(admitted.values()) == {0, 4}
    assert 0.4 < admitted.total() / (4 * len(chats)) < 0.6
    assert len(ranks[0]._recent) <= RECENT_BLOCKS


def test_a_prompt_that_few_conversations_have_decides_none_either():
    """At a share of a tenth, a prompt with a fiftieth of the requests would be a fifth of it."""
    rng, conversations = Random(0), Conversations()
    prompt = [rng.randbytes(8) for _ in range(4)]
    chats = [prompt * (n % 50 == 0) + [rng.randbytes(8) for _ in range(20)] for n in range(2000)]
    assert not set(prompt).intersection(list(map(conversations.identify, chats))[500:])


def test_the_many_turns_of_one_agent_make_no_prompt():
    rng, conversations, chain, blocks = Random(0), Conversations(), [], set()
    for _ in range(100):
        chain[-1:] = [rng.randbytes(8) for _ in range(5)]  # its last block was a partial one
        blocks.add(conversations.identify(chain))
    assert blocks == {chain[0]}


def test_new_chains_are_turned_away_at_the_share_that_is_announced(cluster):
    [executor] = cluster.replica(1).ranks
    made = [submit(executor, 0.25, "match", n, [b"chain %d" % n]) for n in range(200)]
    assert 25 < sum(submission.pressure is Pressure.OVERLOADED for submission in made) < 75
