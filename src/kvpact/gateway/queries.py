"""What the gateway is asked, and what it answers. docs/routers.md describes both."""

from msgspec import DecodeError, Struct, json

from kvpact.adapters.recipes import Recipe
from kvpact.catalog.peeks import MAX_PEEK_BLOCKS, TIMEOUT_S, Peek, Question, parse_identity

MAX_BODY_BYTES = 16 << 20
MAX_HASHES = 1 << 18  # of the engine's, of which several may make one block


class Query(Struct, forbid_unknown_fields=True):
    identity: str | None = None
    hashes: list[str] | None = None  # in hex
    recipe: Recipe | None = None
    tokens: list[int] | None = None
    cache_salt: str | None = None
    tenant: str | None = None
    timeout_s: float = TIMEOUT_S

    @classmethod
    def parse(cls, body: bytes) -> "Query":
        """Raises ValueError."""
        try:
            return json.decode(body.decode("utf-8-sig"), type=cls)
        except (DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise ValueError(f"the body is no query, which is JSON in UTF-8: {error}") from None

    def question(self, prefetches: bool) -> Question:
        """Raises ValueError."""
        identity, hashes = self._chain()
        what = parse_identity(identity), self.tenant, hashes
        return Question.checked(*what, prefetches, self.timeout_s)

    def answer(self, peek: Peek) -> dict[str, object]:
        answer: dict[str, object] = {"leading_hits": peek.leading_hits, "reason": peek.reason}
        if self.recipe:
            answer["tokens"] = self.recipe.tokens_in(peek.leading_hits)
        return answer

    def _chain(self) -> tuple[str, list[bytes]]:
        match self.identity, self.hashes, self.recipe, self.tokens, self.cache_salt:
            case str(identity), list(hashes), None, None, None:
                try:
                    return identity, list(map(bytes.fromhex, hashes))
                except ValueError:
                    raise ValueError("each hash is a string of hex digits, two a byte") from None
            case None, None, recipe, list(tokens), salt if recipe:
                most = min(recipe.tokens_in(MAX_PEEK_BLOCKS), MAX_HASHES * recipe.block_tokens)
                if len(tokens) > most:
                    raise ValueError(f"a prompt has at most {most} tokens, not {len(tokens)}")
                return recipe.identity, recipe.hashes(tokens, self.tenant, salt)
        raise ValueError(
            "a query has either `identity` and `hashes`, or `recipe`, `tokens` and any `cache_salt`"
        )
