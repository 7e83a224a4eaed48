"""Calls to etcd's JSON gateway. Every call blocks, so executors and nodes make them from a thread.

Whatever goes wrong, and whatever answers in etcd's place, the caller sees an `EtcdError`.
"""

import copy
import http.client
import random
import re
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from math import inf
from typing import Any, Protocol, TypeVar

from msgspec import DecodeError, Struct, json

from kvpact.cluster.etcd.location import Location, login, tls_files
from kvpact.cluster.timing import CALL_TIMEOUT_S, ELECTION_S, HURRIED_ROUND_S, SLOW_CALL_S
from kvpact.net.address import split_address
from kvpact.net.exposure import EXPOSED, VARIABLE, is_exposed, is_network_trusted
from kvpact.net.same_user import has_own_listener
from kvpact.net.tls import client_context
from kvpact.threads import start_thread

MAX_REPLY_BYTES = 64 << 20
MAX_CAUSE_CHARACTERS = 400
LONGEST_LOGIN_S = 4 * ELECTION_S

# How etcd's versions say that a call has no user, or a token that no longer counts.
_NO_USER = "user name is empty"
_NEEDS_LOGIN = (_NO_USER, "auth token", "auth store", "revision in header is old")

_OTHER_USER = (
    "it may be run by another user of this machine. Turn its authentication on and set "
    f"KVPACT_ETCD_USER, use TLS, or set {VARIABLE}=1 if the machine's users may be trusted"
)
_STRANGER = (
    "another etcd has this member's address. If it has replaced the store's own, list only its "
    "addresses"
)

LOCKED_OUT = "it does not let this user in"
_LOCK_OUTS = ("authentication failed", "permission denied")

_MEMBER = re.compile(r'^etcd_server_id\{server_id="(\w+)"\} 1$', re.MULTILINE)
_STARTED = re.compile(r"^process_start_time_seconds (\S+)$", re.MULTILINE)

_HANG_UPS = (ssl.SSLError, BrokenPipeError, ConnectionResetError)
_FAILURES = (OSError, http.client.HTTPException, DecodeError, ValueError, RecursionError)

Request = Mapping[str, Any]  # bytes in it go as base64
R = TypeVar("R")


class EtcdError(ConnectionError):
    """The call may or may not have taken effect. The next one goes to another member."""


class ReplyHeader(Struct, frozen=True):
    revision: int
    cluster_id: int = 0


class Pair(Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""


class Range(Struct):
    kvs: list[Pair] = []
    count: int = 0  # of all keys in the range, whatever the limit


class StepResult(Struct):
    response_range: Range | None = None


class Transacted(Struct):
    header: ReplyHeader
    succeeded: bool = False
    responses: list[StepResult] = []


class Granted(Struct):
    ID: int


class KeptAlive(Struct):
    result: dict[str, Any]


class _LoggedIn(Struct):
    token: str


class _Failure(Struct):
    message: str


class Gateway(Protocol):
    def call(self, path: str, request: Request, reply: type[R]) -> R: ...


class _LoginNeededError(http.client.HTTPException):
    """etcd wants a token, has forgotten this one, or has changed its users since."""


class _Endpoint:
    """One member, or one name for several.

    A look-up that begins while the link is down can hang for long after it has healed, and the node
    would be evicted meanwhile. So only a name's first answer is waited for.
    """

    def __init__(self, address: str) -> None:
        self.address = address
        self._host, self._port = split_address(address)
        self._is_name = ":" not in self._host and not self._host.replace(".", "").isdigit()
        self._found = [] if self._is_name else [self._host]
        self._address_choice = random.getrandbits(16)  # so that a fleet spreads over them
        self._failure = "its name has no address"
        self._looked_up: threading.Event | None = None

    def prepare(self) -> None:
        """Starts the first look-up, so that the name is known before it is needed."""
        if not self._looked_up:
            self._start_look_up()

    def move_on(self) -> None:
        """A frozen member still accepts connections, so any failure calls for the next address."""
        self._address_choice += 1

    def members(self) -> list["_Endpoint"]:
        """One for each address that its name was last found at."""
        members = [copy.copy(self) for _ in self._found]
        for member, address in zip(members, self._found, strict=False):
            member._found, member._is_name, member._looked_up = [address], False, None
        return members

    def connect(self) -> http.client.HTTPConnection:
        context = _tls_context()
        self._start_look_up()
        if self._looked_up:
            # If the look-up takes longer, the name is taken to lead where it last did.
            self._looked_up.wait(HURRIED_ROUND_S if self._found else None)
        connection, sock = http.client.HTTPConnection(self._host, self._port), self._open_socket()
        if not context:
            _check_plain(sock)
        connection.sock = context.wrap_socket(sock, server_hostname=self._host) if context else sock
        return connection

    def _start_look_up(self) -> None:
        if self._is_name and (not self._looked_up or self._looked_up.is_set()):
            try:
                self._looked_up = start_thread(self._look_up)
            except RuntimeError:  # the process may start no more threads
                self._look_up()

    def _look_up(self) -> None:
        try:
            found = socket.getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM)
            self._found = sorted({str(target[0]) for *_, target in found})
        except (OSError, UnicodeError) as error:
            self._failure = str(getattr(error, "strerror", error))

    def _open_socket(self) -> socket.socket:
        if not (found := self._found):
            raise OSError(self._failure)
        for _ in found[1:]:
            with suppress(OSError):
                return _open_socket(found[self._address_choice % len(found)], self._port)
            self.move_on()
        return _open_socket(found[self._address_choice % len(found)], self._port)


class Client:
    def __init__(
        self,
        location: Location,
        cluster_id: int = 0,
        has_store: Callable[[Gateway], bool] = lambda _: True,
    ) -> None:
        """Without a `cluster_id`, it keeps to the first etcd that answers. `has_store` tells
        whether the contents of another etcd may be the caller's own store."""
        self.cluster_id, self._has_store = cluster_id, has_store
        self._endpoints = [_Endpoint(address) for address in location.endpoints]
        random.shuffle(self._endpoints)
        self._connection: http.client.HTTPConnection | None = None
        self._answered = False  # on this connection
        self._login = login()
        self._token = ""
        self._token_in_doubt = False  # a call has failed since it last worked
        self._turned_down = "", -inf  # why the last login was, and until when none is tried
        self._login_s = ELECTION_S  # how long the next login may take
        self._slow_calls, self._left_s = 0, -inf  # in a row; and when it last moved on for that

    def copy(self) -> "Client":
        """For another thread. It starts at the member that this one uses, and needs no login."""
        other = copy.copy(self)
        other._connection, other._endpoints = None, [copy.copy(each) for each in self._endpoints]
        return other

    def call(self, path: str, request: Request, reply: type[R]) -> R:
        began_s = time.monotonic()
        with self._member():
            self._check_cluster()
            answer = self._ask(path, request, reply)
        if isinstance(answer, Transacted):
            self.cluster_id = self.cluster_id or answer.header.cluster_id
        self._leave_if_slow(began_s, time.monotonic())
        return answer

    def ask_process(self) -> tuple[str, str]:
        """The member's id, and when its process started. Only its metrics tell that."""
        with self._member():
            self._check_cluster()
            (connection := self._connected(CALL_TIMEOUT_S)).request("GET", "/metrics")
            text = connection.getresponse().read(MAX_REPLY_BYTES).decode()
            member, started = _MEMBER.search(text), _STARTED.search(text)
            if not (member and started):
                raise ValueError("its metrics do not name its process")
        return member[1], started[1]

    def ask_cluster_ids(self) -> list[int]:
        """At each address that answers, and a 0 for each endpoint at which none does."""
        ids: list[int] = []
        for endpoint in self._endpoints:
            ids += [*filter(None, map(self._cluster_id_at, endpoint.members()))] or [0]
        return ids

    def _cluster_id_at(self, member: _Endpoint) -> int:
        asker = self.copy()
        asker._endpoints = [member]
        with closing(asker), suppress(EtcdError), asker._member():
            return asker._ask_cluster_id()
        return 0

    def move_on(self) -> None:
        """The next call goes to another member."""
        self.close()
        self._endpoints[0].move_on()
        self._endpoints = [*self._endpoints[1:], self._endpoints[0]]

    def close(self) -> None:
        """The next call connects again."""
        if self._connection:
            self._connection.close()
        self._connection = None

    def _ask(self, path: str, request: Request, reply: type[R]) -> R:
        response = self._post_as_user(path, request)
        return json.decode(response.read(MAX_REPLY_BYTES), type=reply, strict=False)

    def _ask_cluster_id(self) -> int:
        """A member tells that without a quorum."""
        return self._ask("kv/txn", {}, Transacted).header.cluster_id

    def _check_cluster(self) -> None:
        """Before a new connection reads or writes anything, since a stranger may have the address.

        A restored etcd has a new id too. So another is followed on two of these three signs: it
        has most of the addresses, the known one answers at none, and it may hold the store.
        """
        if not self.cluster_id or (self._connection and self._connection.sock):
            return
        if (new := self._ask_cluster_id()) == self.cluster_id:
            return
        ids = self.ask_cluster_ids()
        signs = (2 * ids.count(new) > len(ids)) + (self.cluster_id not in ids)
        if signs == 1:
            reader = copy.copy(self)  # on this very connection
            reader.cluster_id, reader._endpoints = new, self._endpoints[:1]
            signs += self._has_store(reader)
        if signs < 2:
            raise OSError(_STRANGER)
        self.cluster_id = new

    def _leave_if_slow(self, began_s: float, now: float) -> None:
        """Another member may be well. If all are slow, new connections must not add to that."""
        self._slow_calls = self._slow_calls + 1 if now - began_s > SLOW_CALL_S else 0
        if self._slow_calls > 1 and now > self._left_s + ELECTION_S:
            self._slow_calls, self._left_s = 0, now
            self.move_on()

    def _post_as_user(self, path: str, request: Request) -> http.client.HTTPResponse:
        """Logs in only when a member has just asked for it. A login is waited for long and costs
        etcd a slow hash, so it must not go to one that is frozen or swamped. And etcd refuses it
        while authentication is off."""
        if self._token and self._token_in_doubt:
            with suppress(_LoginNeededError):
                return self._post(path, request)
        try:
            response = self._post(path, request, self._token)
        except _LoginNeededError:
            self._log_in()
            response = self._post(path, request, self._token)
        except TimeoutError:
            # The member has just answered without it. etcd holds a call until its log has reached
            # the place where the token was made, and a restore starts the log again.
            if self._token_in_doubt:
                self._token = ""
            raise
        self._token_in_doubt = False
        return response

    def _log_in(self) -> None:
        """etcd goes on hashing for a caller that has given up, so each try waits longer."""
        assert self._login
        if time.monotonic() < self._turned_down[1]:
            raise http.client.HTTPException(self._turned_down[0])
        self._token, user = "", {"name": self._login[0], "password": self._login[1]}
        try:
            reply = self._post("auth/authenticate", user, "", self._login_s).read(MAX_REPLY_BYTES)
        except TimeoutError:
            self._login_s = min(2 * self._login_s, LONGEST_LOGIN_S)
            raise
        except http.client.HTTPException as error:
            if LOCKED_OUT in str(error):  # a wrong password costs etcd as much as a right one
                self._turned_down = str(error), time.monotonic() + ELECTION_S / 2
            raise
        self._token, self._login_s = json.decode(reply, type=_LoggedIn).token, ELECTION_S

    def _connected(self, timeout_s: float) -> http.client.HTTPConnection:
        if not (self._connection and self._connection.sock):
            for endpoint in self._endpoints:
                endpoint.prepare()
            self._answered = False
            self._connection = self._endpoints[0].connect()
        self._connection.sock.settimeout(timeout_s)
        return self._connection

    def _post(
        self, path: str, request: Request, token: str = "", timeout_s: float = CALL_TIMEOUT_S
    ) -> http.client.HTTPResponse:
        connection = self._connected(timeout_s)
        headers = {"Authorization": token} if token else {}
        if self._login:  # or etcd would take the gateway's own certificate for this user's
            headers["Accept"] = "application/json"
        connection.request("POST", f"/v3/{path}", json.encode(request), headers)
        response = connection.getresponse()
        self._answered = True
        if response.status == http.HTTPStatus.OK:
            return response
        message = _message(response)
        if self._login and any(sign in message for sign in _NEEDS_LOGIN):
            raise _LoginNeededError(message)
        raise http.client.HTTPException(_explain_reply(response.status, message))

    @contextmanager
    def _member(self) -> Iterator[None]:
        try:
            yield
        except _FAILURES as error:
            endpoint = self._endpoints[0].address
            self._token_in_doubt = True
            self.move_on()
            cause = getattr(error, "strerror", None) or str(error)
            if isinstance(error, DecodeError):
                cause = f"its reply is not etcd's ({cause})"
            elif isinstance(error, _HANG_UPS) and not self._answered:
                cause = _explain_hang_up(error, cause)
            cause = "".join(filter(str.isprintable, cause))[:MAX_CAUSE_CHARACTERS]
            raise EtcdError(f"etcd at {endpoint}: {cause}") from None


def _open_socket(host: str, port: int) -> socket.socket:
    sock = socket.create_connection((host, port), CALL_TIMEOUT_S)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return sock


def _check_plain(sock: socket.socket) -> None:
    """Raises OSError, and closes it, if a stranger could be at its far end or on its path."""
    with ExitStack() as on_failure:
        on_failure.enter_context(sock)
        if is_exposed(sock):
            raise OSError(EXPOSED)
        if not (is_network_trusted() or login() or has_own_listener(sock)):
            raise OSError(_OTHER_USER)
        on_failure.pop_all()


def _tls_context() -> ssl.SSLContext | None:
    authority, certificate, key = tls_files()
    if not (authority or certificate):
        return None
    rule = "KVPACT_ETCD_CACERT must name a certificate in PEM"
    try:
        context = client_context(authority)
        rule = "KVPACT_ETCD_CERT and KVPACT_ETCD_KEY must name a pair in PEM, with no pass phrase"
        if certificate:
            context.load_cert_chain(certificate, key, password="")  # or it would ask at a terminal
    except ssl.SSLError as error:  # which would be taken for etcd's
        raise OSError(f"{rule}: {error}") from None
    return context


def _message(response: http.client.HTTPResponse) -> str:
    body = response.read(MAX_REPLY_BYTES)
    try:
        return json.decode(body, type=_Failure).message
    except (DecodeError, UnicodeError):  # from a proxy, or from the gateway itself
        return f"{response.status} {response.reason}: {body[:200].decode(errors='replace')}"


def _explain_reply(status: int, message: str) -> str:
    """`etcdctl` speaks gRPC, so it works with several set-ups in which the gateway does not."""
    if _NO_USER in message:
        return f"{LOCKED_OUT}; it wants a user: set KVPACT_ETCD_USER and KVPACT_ETCD_PASSWORD"
    if any(sign in message for sign in _LOCK_OUTS):
        return f"{LOCKED_OUT}: {message}"
    if message.startswith("etcdserver:"):
        return message
    if status == http.HTTPStatus.NOT_FOUND:
        return (
            "it has no JSON gateway. Run etcd 3.4 or later with --enable-grpc-gateway, or with "
            "`enable-grpc-gateway: true` in its configuration file"
        )
    if status == http.HTTPStatus.SERVICE_UNAVAILABLE and any(tls_files()):
        return (
            f"its JSON gateway cannot reach it ({message[:150]}). The gateway logs in with etcd's "
            "own certificate, so with --client-cert-auth that one needs the clientAuth usage too"
        )
    return message


def _explain_hang_up(error: Exception, cause: str) -> str:
    """A server that dislikes a client's TLS often just closes the connection."""
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"its certificate does not fit its address or KVPACT_ETCD_CACERT ({cause})"
    if any(tls_files()):
        return (
            f"TLS failed ({cause}). Check that it serves TLS. If it wants a client certificate, "
            "KVPACT_ETCD_CERT must name one from its authority, with the clientAuth usage"
        )
    return f"it hung up without a reply ({cause}). If it serves TLS, set KVPACT_ETCD_CACERT"
