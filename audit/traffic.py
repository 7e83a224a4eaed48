"""What the replicas ask for. A block is a number, which in a chain stands for its prefix too."""

import asyncio
import contextlib
import itertools
import time
from collections import deque

PLAIN_KEYS = 200
CHATS = 40
LONGEST_CHAIN = 2600  # crosses two boundaries between runs
MEMORIES = 300  # completions whose exact keys may be reloaded later
TWISTS = {None: 94, "cancel": 3, "skip": 1, "other keys": 1, "lag": 1}  # in percent
PATIENCE_S = 3  # for the ranks' answers; a request then goes on with those that it has


def whole(done):
    return done is not None and not set(done["verdicts"]) - set("sh")


def leading_hits(done):
    return len(done["verdicts"]) - len(done["verdicts"].lstrip("h")) if done else 0


class Traffic:
    def __init__(self, rig, rng):
        self.rig, self.rng, self.setup = rig, rng, rig.setup
        self.ops, self.blocks = itertools.count(1), itertools.count()
        self.plain_keys, self.memories = self.new_blocks(PLAIN_KEYS), deque(maxlen=MEMORIES)
        self.chats = [self.new_blocks(rng.randint(1, 60)) for _ in range(CHATS)]
        self.surge = 1

    def new_blocks(self, count):
        return list(itertools.islice(self.blocks, count))

    async def run(self, seconds):
        """Requests arrive whether or not earlier ones have ended."""
        rng, due = self.rng, time.monotonic()
        end = self.end = due + seconds
        while (due := due + rng.expovariate(self.setup.requests_per_s * self.surge)) < end:
            await asyncio.sleep(due - time.monotonic())
            replicas = rng.sample(range(self.setup.replicas), 2 if rng.random() < 0.2 else 1)
            if (luck := rng.random()) < 0.1:
                requests = [self.write_and_read(replicas[0], self.new_blocks(rng.choice([1, 8])))]
            elif luck < 0.12:
                requests = [self.withdraw(replicas[0], self.new_blocks(rng.choice([1, 8])))]
            elif luck < 0.55:
                keys = self.some_plain_keys()
                requests = [self.plain(replica, keys) for replica in replicas]
            else:
                prompt, answer = self.next_turn()
                requests = [self.chat(replica, prompt, answer) for replica in replicas]
            if self.memories and rng.random() < 0.3:
                requests.append(self.recall(*rng.choice(self.memories)))
            for request in requests:
                self.rig.spawn(request)

    def some_plain_keys(self):
        """A key is written once, so new ones keep taking the place of old ones."""
        chosen = self.rng.sample(range(PLAIN_KEYS), self.rng.choice([1, 1, 1, 2, 6]))
        for at in chosen:
            if self.rng.random() < 0.4:
                (self.plain_keys[at],) = self.new_blocks(1)
        return [self.plain_keys[at] for at in chosen]

    def next_turn(self):
        rng = self.rng
        chat, luck = rng.randrange(CHATS), rng.random()
        prompt = self.chats[chat]
        if luck < 0.15 or len(prompt) > LONGEST_CHAIN:
            prompt = self.new_blocks(rng.randint(900, 2100) if luck < 0.006 else rng.randint(1, 60))
        elif luck < 0.3:
            forked = rng.choice(self.chats)
            prompt = forked[: rng.randint(1, len(forked))]
        prompt = prompt + self.new_blocks(rng.choice([0, 1, 3, 15, 17, 40]))
        answer = self.new_blocks(rng.choice([0, 0, 1, 5, 20]))
        self.chats[chat] = prompt + answer
        return prompt, answer

    async def plain(self, replica, keys):
        rng = self.rng
        if rng.random() < 0.6:
            for _ in range(2):
                if whole(await self.call(replica, "offload", keys)):
                    break
        reader = rng.randrange(self.setup.replicas)
        await self.call(reader, rng.choice(["reload", "reload", "lookup"]), keys)

    async def write_and_read(self, replica, keys):
        """Plain keys with no rival, read as soon as one rank has reported them stored."""
        if whole(await self.call(replica, "offload", keys, hasty=True)):
            await self.call(self.rng.randrange(self.setup.replicas), "reload", keys)

    async def withdraw(self, replica, keys):
        """One rank repeats an offload that was stored. Its exact keys are then tried twice."""
        done = await self.call(replica, "offload", keys, twist="repeat")
        if whole(done):
            self.rig.tell((replica, done["rank"]), {"e": "repeat", "op": done["op"]})
            for pause_s in 4, 15:
                await asyncio.sleep(pause_s)
                if time.monotonic() > self.end:
                    return
                await self.recall(done["op"], keys, done["exact_keys"], False)
                await self.call(self.rng.randrange(self.setup.replicas), "reload", keys)

    async def recall(self, op, blocks, keys, placed):
        """Any replica reloads the exact keys of an earlier operation."""
        replica = self.rng.randrange(self.setup.replicas)
        await self.call(replica, "reload", blocks, recalls=op, keys=keys, placed=placed)

    def remember(self, call, done):
        pairs = zip(reversed(call["blocks"]), reversed(done["exact_keys"]), strict=False)
        if exact := [(block, key) for block, key in pairs if key][::-1]:
            placed = call["kind"] == "match" or call["placed"] or bool(call["source"])
            self.memories.append((call["op"], *map(list, zip(*exact, strict=True)), placed))

    async def chat(self, replica, prompt, answer):
        rng, began = self.rng, time.monotonic()
        cut = rng.randrange(len(prompt)) if rng.random() < 0.25 else 0
        saved, places, source = True, [], None
        for part in filter(None, [prompt[:cut], prompt[cut:]]):
            found = await self.call(replica, "match", part, source=source)
            if found is None:
                return
            source, hits = found["op"], leading_hits(found)
            places += found["places"] or []
            saved &= bool(found["places"])
            if hits:
                start = rng.choice([0, rng.randrange(hits)])
                kind = "lookup" if rng.random() < 0.1 else "reload"
                done = await self.call(replica, kind, part[start:hits], source, start)
                hits = start + leading_hits(done) if done else hits
            if hits < len(part):
                hasty = rng.random() < 0.2
                done = await self.call(replica, "offload", part[hits:], source, hits, hasty=hasty)
                if hasty and whole(done):
                    start = max(hits, len(part) - 16)
                    await self.call(replica, "reload", part[start:], source, start)
                if not whole(done) and found["places"]:
                    done = await self.call(replica, "offload", part[hits:], source, hits)
                saved &= whole(done)
        if saved:
            self.rig.record("saved", began=began, op=source, blocks=prompt, places=places)
        if answer:
            await asyncio.sleep(rng.expovariate(5))  # so that some requests span a switch
            done = await self.call(replica, "offload", answer, source)
            if saved and whole(done):
                chain = {"blocks": prompt + answer, "places": places}
                self.rig.record("saved", began=began, op=source, extension=done["op"], **chain)
                if rng.random() < 0.3:
                    await self.call(rng.randrange(self.setup.replicas), "match", prompt + answer)

    async def call(
        self, replica, kind, blocks, source=None, start=None, hasty=False, twist=None, **exact
    ):
        """Have every rank make one call, and return one rank's report. `source` is the match that
        gives the keys, from `start` on or else by `extend`; for a match, its `after`. A `hasty`
        caller goes on after the first report. `exact` is for `recall`."""
        rig, rng, op = self.rig, self.rng, next(self.ops)
        twist = twist or rng.choices(list(TWISTS), list(TWISTS.values()))[0]
        odd_rank = rng.randrange(self.setup.ranks)
        by_id = twist not in ("lag", "repeat") and rng.random() < 0.5  # ids must rise
        if twist == "other keys" and (source or exact or len(blocks) < 2):
            twist = None
        deadline_s = rng.choice([0.001, 0.005, 0.02, 0.1]) if rng.random() < 0.1 else None
        # The odd rank has that deadline. The others have the same, a later one, or none.
        others = {"deadline_s": deadline_s and rng.choice([deadline_s, deadline_s, 0.6, None])}
        call = rig.record(
            "call",
            op=op,
            replica=replica,
            kind=kind,
            blocks=blocks,
            source=source,
            start=start,
            keep=twist == "repeat" or rng.random() < 0.2,
            **{"recalls": None, "keys": None, "placed": False} | exact,
            by_id=by_id,
            deadline_s=deadline_s,
            others=others,
            twist=twist,
            odd_rank=odd_rank,
        )
        answers = rig.listeners[op] = asyncio.Queue()
        ranks = {rank for rank in range(self.setup.ranks) if (replica, rank) in rig.ranks}
        later = asyncio.get_running_loop().call_later
        for rank in ranks.copy():
            who, mine = (replica, rank), twist if rank == odd_rank else None
            if mine == "skip":
                ranks.remove(rank)
            elif mine == "lag":
                later(rng.uniform(0, 0.4), rig.tell, who, call)
            elif mine == "other keys":
                rig.tell(who, call | {"blocks": blocks[::-1]})
            else:
                rig.tell(who, call if rank == odd_rank else call | others)
            if mine == "cancel":
                later(rng.expovariate(200), rig.tell, who, {"e": "cancel", "op": op})
        report = None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                while ranks and not (hasty and report):
                    answer = await answers.get()
                    ranks.discard(answer["rank"])
                    report = answer if answer["e"] == "done" else report
        del rig.listeners[op]
        if report and call["keep"] and twist != "other keys":
            self.remember(call, report)
        return report
