"""A provider's requests. All tenants send the same prompts, and every promise is tried later."""

import asyncio
import contextlib
import itertools
import time

from audit.rank import names_of
from audit.terms.rig import ASYNC_REPLICA, MACHINES

ERASED = ["acme", "Acme ", "ünï/../x"]
CAPPED, FLOODER = "capped", "flooder"
TENANTS = [None, None, "steady", "steady", CAPPED, *ERASED]
CHAIN = 10_000  # a block's number is its prompt's times this, plus its position
PATIENCE_S = 20
CENSUS = 120


class Traffic:
    def __init__(self, rig, rng):
        self.rig, self.rng, self.ops, self.prompts = (
            rig,
            rng,
            itertools.count(1),
            itertools.count(9),
        )
        self.chats, self.saved, self.is_running = [], [], True

    async def call(self, kind, tenant, blocks, keys=None, replica=None, plain=False, **terms):
        """Returns a rank's report, or None. The record is spared the keys."""
        rig, op = self.rig, next(self.ops)
        if not self.is_running:
            return None
        if tenant and not keys:
            terms["tenant"] = tenant
        if replica is None:
            replica = self.rng.randrange(len(MACHINES))
        call = {"op": op, "kind": kind, "blocks": blocks, "terms": terms, "patience_s": None}
        if replica == ASYNC_REPLICA and self.rng.random() < 0.1:  # its task is cancelled
            call["patience_s"] = self.rng.choice([0, 0.001, 0.003, 0.01])
        asked = names_of(map(bytes.fromhex, keys)) if keys else [None] * len(blocks)
        rig.record("call", replica=replica, tenant=tenant, asked=asked, plain=plain, **call)
        reports = rig.listeners[op] = asyncio.Queue()
        ranks = [who for who in rig.ranks if who[0] == replica]
        for who in ranks:
            rig.tell(who, call | {"keys": keys})
        result = None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                for _ in ranks:
                    if (report := await reports.get())["e"] == "done":
                        result = dict(report)
                        report |= {"keys": None, "exact_keys": None}
        del rig.listeners[op]
        return result

    def new_blocks(self, count):
        first = next(self.prompts) * CHAIN
        return list(range(first, first + count))

    def some_terms(self):
        rng, terms = self.rng, {}
        if rng.random() < 0.5:
            terms["retain_s"] = rng.choice([10, 40, 40, 120])
        if rng.random() < 0.25:
            terms["expire_s"] = rng.choice([1, 5, 20, 60, 1000])
        if rng.random() < 0.5 and self.rig.setup.store != "valkey":
            terms["copies"] = 2
        return terms

    async def run(self):
        rng, setup = self.rng, self.rig.setup
        kinds = [self.chat] * 10 + [self.plain, self.hand_over] + [self.amend, self.recall] * 3
        rate = setup.requests_per_s + setup.flood_per_s
        while self.is_running:
            await asyncio.sleep(rng.expovariate(rate))
            floods = rng.random() * rate < setup.flood_per_s
            self.rig.spawn(self.flood() if floods else rng.choice(kinds)())

    async def chat(self):
        rng = self.rng
        tenant, terms = rng.choice(TENANTS), self.some_terms()
        system = rng.choice([0, 0, 0, 1, 1, 2]) * CHAIN
        blocks = list(range(system, system + 6)) if system else []
        if self.chats and rng.random() < 0.5:
            owner, blocks, usual = rng.choice(self.chats[-200:])
            tenant = owner if rng.random() < 0.8 else tenant
            terms = usual if rng.random() < 0.7 else terms
        blocks = blocks[:120] + self.new_blocks(rng.choice([1, 3, 8, 8, 20, 70]))
        self.chats.append((tenant, blocks, terms))
        if rng.random() < 0.15:
            self.rig.spawn(self.request(tenant, blocks, self.some_terms()))  # a rival
        await self.request(tenant, blocks, terms)

    async def request(self, tenant, blocks, terms):
        replica = self.rng.randrange(len(MACHINES))
        renewal = {"retain_s": terms["retain_s"]} if "retain_s" in terms else {}
        found = await self.call("match", tenant, blocks, None, replica, **renewal)
        if not found or not found.get("keys"):
            return
        self.remember(tenant, blocks, found, renewal)
        keys, hits = found["keys"], found["verdicts"].count("h")
        if hits:
            read = await self.call("reload", tenant, blocks[:hits], keys[:hits], replica)
            hits = (read["verdicts"] + "m").index("m") if read else 0
        if self.rng.random() < 0.4:  # the terms are to hold for the prefix too
            hits = 0
        if hits < len(blocks):
            done = await self.call("offload", tenant, blocks[hits:], keys[hits:], replica, **terms)
            self.remember(tenant, blocks, done, terms)

    async def flood(self):
        tenant, blocks = self.rng.choice([FLOODER, FLOODER, None]), self.new_blocks(64)
        if (found := await self.call("match", tenant, blocks, None, 0)) and found.get("keys"):
            await self.call("offload", tenant, blocks, found["keys"], 0)

    async def plain(self):
        tenant, blocks, terms = self.rng.choice(TENANTS), self.new_blocks(8), self.some_terms()
        done = await self.call("offload", tenant, blocks, plain=True, **terms)
        self.remember(tenant, blocks, done, terms, plain=True)

    async def hand_over(self):
        tenant, blocks = self.rng.choice(TENANTS), self.new_blocks(self.rng.choice([2, 40]))
        self.rig.spawn(self.match_and_read(tenant, blocks, wait_s=4, retain_s=10))
        await asyncio.sleep(self.rng.choice([0, 0.3, 1, 5]))
        await self.request(tenant, blocks, self.some_terms())

    async def amend(self):
        """Offloads what is stored already, with other terms."""
        if self.saved:
            tenant, _, blocks, keys, plain = self.rng.choice(self.saved[-300:])
            terms = self.some_terms()
            done = await self.call("offload", tenant, blocks, keys, plain=plain, **terms)
            self.remember(tenant, None, done, terms, plain, blocks)

    def remember(self, tenant, chain, done, terms, plain=False, blocks=None):
        """Reads it again just before its retention ends, and just after it has expired."""
        if not done or not any(keys := done["exact_keys"]):
            return
        blocks = [b for b, key in zip(blocks or chain[-len(keys) :], keys, strict=True) if key]
        self.saved.append(saved := (tenant, chain, blocks, list(filter(None, keys)), plain))
        if any(done["retained"]):
            self.rig.spawn(self.recall(saved, terms["retain_s"] - 1.5))
        if "expire_s" in terms:
            self.rig.spawn(self.recall(saved, terms["expire_s"] + 0.2))

    async def recall(self, saved=None, after_s=0):
        await asyncio.sleep(after_s)
        if not self.saved:
            return
        tenant, chain, blocks, keys, plain = saved or self.rng.choice(self.saved)
        way = self.rng.random()
        if way < 0.5 or not chain:
            await self.call("reload" if way > 0.1 else "lookup", tenant, blocks, keys, plain=plain)
        elif plain:
            await self.call("reload", tenant, blocks, plain=True)
        elif way < 0.75:
            await self.match_and_read(tenant, chain)
        else:
            await self.call("peek" if way < 0.9 else "prefetch", tenant, chain, None, 0)

    async def match_and_read(self, tenant, blocks, **terms):
        found = await self.call("match", tenant, blocks, **terms)
        if found and found.get("keys") and (hits := found["verdicts"].count("h")):
            await self.call("reload", tenant, blocks[:hits], found["keys"][:hits])

    async def census(self, seconds=4):
        began, recent = time.monotonic(), self.saved[-800:]
        sample = self.rng.sample(recent, min(CENSUS, len(recent)))
        for at, saved in enumerate(sample):
            self.rig.spawn(self.recall(saved, at / len(sample) * seconds))
        await asyncio.sleep(began + seconds - time.monotonic())
