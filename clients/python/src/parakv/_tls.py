"""The verification of servers.

grpcio can check neither a server's role nor its revocation. So the module ssl first obtains and verifies the
certificates of an endpoint, and grpcio then trusts exactly those instead of their CA.
"""

import math
import os
import socket
import ssl
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from parakv._revocation import CertificateId, get_certificate_id, parse_revoked_ids

# After this time, the next address of a host name is tried.
CONNECT_TIMEOUT_SECONDS = 2.5
_MAX_HANDSHAKE_COUNT = 64
_RELOAD_INTERVAL_SECONDS = 1


class Server(NamedTuple):
    """A certificate with the role node that a handshake has verified. expiry_time is a value of time.time()."""

    certificate_pem: str
    chain: tuple[CertificateId, ...]
    expiry_time: float


class Verification(NamedTuple):
    """The certificates of an endpoint, and the HOST:PORT of the address that presented the last one."""

    servers: set[Server]
    address: str


def split_endpoint(endpoint: str) -> tuple[str, str]:
    """Return the host and the port. An IPv6 address is in canonical form, because grpcio compares it as text."""
    host, _, port = endpoint.rpartition(":")
    host = host.strip("[]")
    with suppress(OSError):
        host = socket.inet_ntop(socket.AF_INET6, socket.inet_pton(socket.AF_INET6, host))
    return host, port


class TlsIdentity:
    """The files of one directory, of which only ca.crl is read again. Only the worker may change what it trusts."""

    def __init__(self, directory: Path) -> None:
        self.key_pem = (directory / "tls.key").read_bytes()
        self.certificate_pem = (directory / "tls.crt").read_bytes()
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        # As for a node, a CA in ca.crt may be an intermediate one.
        self._context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        self._context.set_alpn_protocols(["h2"])
        self._context.load_verify_locations(cadata=(directory / "ca.crt").read_bytes().decode("ascii", "ignore"))
        self._context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
        self._servers_by_endpoint: dict[str, frozenset[Server]] = {}
        # The time of each address's latest attempt or failure, or -inf from a verification until the next failure.
        self._attempt_time_by_address: dict[str, float] = {}
        self._list_path = directory.absolute() / "ca.crl"
        self._list_content: bytes | None = None
        self._revoked_ids: set[CertificateId] = set()
        self._load_time = time.monotonic()
        if os.path.lexists(self._list_path):
            self._load_revocations()

    def fetch_servers(self, endpoint: str) -> Verification:
        """Connect until a certificate repeats, because a load balancer has several. It blocks, on any thread."""
        known = self._servers_by_endpoint.get(endpoint, frozenset())
        fetched: set[Server] = set()
        server, address = self._fetch_server(endpoint)
        with suppress(OSError, ValueError):
            while server not in known and server not in fetched and len(fetched) < _MAX_HANDSHAKE_COUNT:
                fetched.add(server)
                server, address = self._fetch_server(endpoint)
        return Verification(fetched | {server}, address)

    def add_servers(self, endpoint: str, fetched: set[Server]) -> frozenset[Server]:
        """Return the servers of endpoint that grpcio may trust. Raise ValueError if none of fetched is among them."""
        candidates = self._servers_by_endpoint.get(endpoint, frozenset()) | fetched
        trusted = frozenset(server for server in candidates if not self.find_refusal(server))
        self._servers_by_endpoint[endpoint] = trusted
        if not trusted & fetched:
            raise ValueError(self.find_refusal(next(iter(fetched))))
        return trusted

    def find_refusal(self, server: Server) -> str:
        """Return why server is no longer trusted, or the empty string."""
        if time.monotonic() - self._load_time >= _RELOAD_INTERVAL_SECONDS:
            self._load_time = time.monotonic()
            with suppress(OSError, ValueError):
                self._load_revocations()
        for member in server.chain:
            if member in self._revoked_ids:
                return f"the certificate with serial={member.serial:X} is revoked in ca.crl"
        return "the server's certificate has expired" if time.time() > server.expiry_time else ""

    def demote_address(self, address: str) -> None:
        """Make address the last one of its host name that a verification tries."""
        self._attempt_time_by_address[address] = time.monotonic()

    def _load_revocations(self) -> None:
        content = self._list_path.read_bytes()
        if content != self._list_content:
            # A file that is missing, invalid or partly copied must not lift a revocation.
            self._revoked_ids |= parse_revoked_ids(content)
            self._list_content = content

    def _connect(self, endpoint: str) -> tuple[ssl.SSLSocket, str]:
        """Try an address that has responded first, and those that have failed or have an unfinished handshake last."""
        host, port = split_endpoint(endpoint)
        ip_by_address = {
            f"[{ip}]:{port}" if family == socket.AF_INET6 else f"{ip}:{port}": str(ip)
            for family, *_, (ip, *_) in socket.getaddrinfo(host, int(port), type=socket.SOCK_STREAM)
        }
        while ip_by_address:
            address = min(ip_by_address, key=lambda address: self._attempt_time_by_address.get(address, -1))
            if self._attempt_time_by_address.get(address) != -math.inf:
                self.demote_address(address)
            try:
                with socket.create_connection(
                    (ip_by_address.pop(address), int(port)), CONNECT_TIMEOUT_SECONDS
                ) as plain:
                    return self._context.wrap_socket(plain, server_hostname=host), address
            except OSError as error:
                failure = error
                self.demote_address(address)
        raise failure

    def _fetch_server(self, endpoint: str) -> tuple[Server, str]:
        secured: Any
        secured, address = self._connect(endpoint)
        with secured:
            fields = secured.getpeercert()
            # SSLSocket has get_verified_chain only from Python 3.13.
            chain = [member.public_bytes() for member in secured._sslobj.get_verified_chain()]
        attributes = [attribute for part in fields["subject"] for attribute in part]
        roles = [
            value for name, value in attributes if name == "organizationalUnitName" and value.startswith("parakv-")
        ]
        if roles != ["parakv-node"]:
            self.demote_address(address)
            raise ValueError(f"the server's certificate has {roles=}, expected parakv-node")
        self._attempt_time_by_address[address] = -math.inf
        certificate_ids = tuple(get_certificate_id(ssl.PEM_cert_to_DER_cert(member)) for member in chain)
        return Server(chain[0], certificate_ids, ssl.cert_time_to_seconds(fields["notAfter"])), address
