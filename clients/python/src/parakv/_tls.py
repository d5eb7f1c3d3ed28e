"""TLS through the module ssl, because grpcio can check neither a server's role nor its revocation."""

import os
import secrets
import select
import socket
import ssl
import struct
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from parakv._revocation import CertificateId, get_certificate_id, parse_revoked_ids

_CONNECT_TIMEOUT_SECONDS = 3
_HANDSHAKE_TIMEOUT_SECONDS = 20
# The interval at which ca.crl is read, and at which a thread notices the end of its tunnel.
_POLL_SECONDS = 1
_CHUNK_BYTES = 256 << 10


class Server(NamedTuple):
    """What a handshake has verified. expiry_time is a value of time.time()."""

    chain: list[CertificateId]
    expiry_time: float


class TlsIdentity:
    """The files of one directory. Only ca.crl is read again."""

    def __init__(self, directory: Path) -> None:
        if not hasattr(socket, "AF_UNIX"):
            raise ValueError(f"tls_directory needs Unix sockets, which platform={sys.platform} lacks")
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._context.minimum_version = ssl.TLSVersion.TLSv1_3
        # As for a node, a CA in ca.crt may be an intermediate one.
        self._context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        self._context.set_alpn_protocols(["h2"])
        for name in ("ca.crt", "tls.crt", "tls.key"):
            (directory / name).stat()  # The errors of ssl do not name the file.
        self._context.load_verify_locations(directory / "ca.crt")
        self._context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
        self._list_path = directory.absolute() / "ca.crl"
        self._list_content: bytes | None = None
        self._revoked_ids: set[CertificateId] = set()
        self._load_lock = threading.Lock()
        self._load_time = time.monotonic()
        if os.path.lexists(self._list_path):
            self._load_revocations()

    def connect(self, endpoint: str) -> tuple[ssl.SSLSocket, Server]:
        """Return a connection to a server with the role node, and the argument of check_server."""
        host, _, port = endpoint.rpartition(":")
        host = host.strip("[]")
        with socket.create_connection((host, int(port)), _CONNECT_TIMEOUT_SECONDS) as plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.settimeout(_HANDSHAKE_TIMEOUT_SECONDS)
            secured: Any = self._context.wrap_socket(plain, server_hostname=host)
        attributes = [attribute for part in secured.getpeercert()["subject"] for attribute in part]
        roles = [
            value for name, value in attributes if name == "organizationalUnitName" and value.startswith("parakv-")
        ]
        if roles != ["parakv-node"]:
            secured.close()
            raise ValueError(f"the server's certificate has {roles=}, expected parakv-node")
        # SSLSocket has get_verified_chain only from Python 3.13.
        chain = [ssl.PEM_cert_to_DER_cert(member.public_bytes()) for member in secured._sslobj.get_verified_chain()]
        expiry_time = ssl.cert_time_to_seconds(secured.getpeercert()["notAfter"])
        return secured, Server([get_certificate_id(member) for member in chain], expiry_time)

    def check_server(self, server: Server) -> None:
        """Raise ValueError once a certificate of server has expired or is revoked."""
        if time.time() > server.expiry_time:
            raise ValueError("the server's certificate has expired")
        with self._load_lock, suppress(OSError, ValueError):
            if time.monotonic() - self._load_time >= _POLL_SECONDS:
                self._load_time = time.monotonic()
                self._load_revocations()
        for member in server.chain:
            if member in self._revoked_ids:
                raise ValueError(f"the certificate with serial={member.serial:X} is revoked in ca.crl")

    def _load_revocations(self) -> None:
        content = self._list_path.read_bytes()
        if content != self._list_content:
            # A file that is missing, invalid or partly copied must not lift a revocation.
            self._revoked_ids = self._revoked_ids | parse_revoked_ids(content)
            self._list_content = content


class TlsTunnel:
    """Forwards grpcio's plaintext connections to endpoint through TLS, from a Unix socket that others cannot use."""

    def __init__(self, endpoint: str, identity: TlsIdentity) -> None:
        self._endpoint = endpoint
        self._identity = identity
        self._is_closed = False
        self._directory: tempfile.TemporaryDirectory[str] | None = None
        # The cause of the latest connection's failure.
        self.failure = ""
        listener = socket.socket(socket.AF_UNIX)
        if sys.platform == "linux":
            # An abstract socket needs no writable directory. It has no permissions, so _is_own_process guards it.
            name = f"parakv-{secrets.token_hex(16)}"
            listener.bind(f"\0{name}")
            self.target = f"unix-abstract:{name}"
        else:
            self._directory = tempfile.TemporaryDirectory(prefix="parakv-")
            listener.bind(f"{self._directory.name}/tls")
            self.target = f"unix:{self._directory.name}/tls"
        listener.listen()
        listener.settimeout(_POLL_SECONDS)
        threading.Thread(target=self._accept_connections, args=(listener,), name="parakv-tls", daemon=True).start()

    def close(self) -> None:
        self._is_closed = True
        if self._directory is not None:
            self._directory.cleanup()

    def _accept_connections(self, listener: socket.socket) -> None:
        with listener:
            while not self._is_closed:
                try:
                    local = listener.accept()[0]
                    threading.Thread(
                        target=self._serve_connection, args=(local,), name="parakv-tls", daemon=True
                    ).start()
                except TimeoutError:
                    pass
                except (OSError, RuntimeError) as error:
                    self.failure = repr(error)
                    time.sleep(_POLL_SECONDS)

    def _serve_connection(self, local: socket.socket) -> None:
        with local:
            if not _is_own_process(local):
                return
            try:
                remote, server = self._identity.connect(self._endpoint)
                with remote:
                    self._relay_bytes(local, remote, server)
            except (OSError, ValueError) as error:
                self.failure = f"endpoint={self._endpoint}: {error}"

    def _relay_bytes(self, local: socket.socket, remote: ssl.SSLSocket, server: Server) -> None:
        """Copy both directions on one thread, because an SSLSocket does not allow two."""
        self._identity.check_server(server)
        self.failure = ""
        local.setblocking(False)
        remote.setblocking(False)
        unsent_by_destination = {local: b"", remote: b""}
        directions = ((local, remote), (remote, local))
        poller = select.poll()
        while not self._is_closed:
            for source, destination in directions:
                read_events = 0 if unsent_by_destination[destination] else select.POLLIN
                poller.register(source, read_events | (select.POLLOUT if unsent_by_destination[source] else 0))
            events_by_descriptor = dict(poller.poll(_POLL_SECONDS * 1000))
            self._identity.check_server(server)
            for source, destination in directions:
                with suppress(BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
                    data = unsent_by_destination[destination]
                    events = events_by_descriptor.get(source.fileno(), 0)
                    if data and events & (select.POLLHUP | select.POLLERR):
                        return
                    if not data and events & ~select.POLLOUT:
                        # A TLS record is smaller than a chunk, so no decrypted bytes remain hidden from poll.
                        data = unsent_by_destination[destination] = source.recv(_CHUNK_BYTES)
                        if not data:
                            return
                    if data:
                        unsent_by_destination[destination] = data[destination.send(data) :]


def _is_own_process(local: socket.socket) -> bool:
    if sys.platform != "linux":
        return True
    credentials_format = struct.Struct("iII")
    credentials = local.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, credentials_format.size)
    return bool(credentials_format.unpack(credentials)[0] == os.getpid())
