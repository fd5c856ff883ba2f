"""One side of a TLS connection, without any input or output of its own.

The event loop's TLS transport hides its socket. A client's acknowledgements could not be related to
replies, and a link could not be polled.
"""

import contextlib
import ssl

_RECORD_BYTES = 16 << 10
"""The most plaintext in one record. Data passes in such slices, because a BIO never shrinks."""


class TlsSession:
    __slots__ = ("_incoming", "_outgoing", "has_input_ended", "is_established", "ssl_object")

    def __init__(self, context: ssl.SSLContext, server_hostname: str | None = None) -> None:
        """With `server_hostname` it is a client, whose first `take_output` has its greeting."""
        self.is_established = False
        self.has_input_ended = False
        """Whether the peer has sent `close_notify`."""
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.ssl_object = context.wrap_bio(
            self._incoming, self._outgoing, not server_hostname, server_hostname
        )
        if server_hostname:
            with contextlib.suppress(ssl.SSLWantReadError):
                self.ssl_object.do_handshake()

    def decrypt(self, data: bytes) -> bytes:
        """Return the plaintext that `data` completes, or raise `ssl.SSLError`.

        Either way, the caller must then send the result of `take_output`.
        """
        parts = []
        for start in range(0, len(data), _RECORD_BYTES):
            self._incoming.write(data[start : start + _RECORD_BYTES])
            try:
                if not self.is_established:
                    self.ssl_object.do_handshake()
                    self.is_established = True
                while self._incoming.pending:
                    parts.append(self.ssl_object.read(_RECORD_BYTES))
                    if not parts[-1]:
                        self.has_input_ended = True
                        return b"".join(parts)
            except ssl.SSLWantReadError:
                pass
        return b"".join(parts)

    def encrypt(self, data: bytes) -> bytes:
        records = []
        for start in range(0, len(data), _RECORD_BYTES):
            self.ssl_object.write(data[start : start + _RECORD_BYTES])
            records.append(self._outgoing.read())
        return b"".join(records)

    def take_output(self) -> bytes:
        """Return the handshake's messages and the alerts that are waiting to be sent."""
        return self._outgoing.read()

    def encode_close(self) -> bytes:
        """Return `close_notify`, or nothing if the handshake has not succeeded."""
        with contextlib.suppress(ssl.SSLError):  # The peer's `close_notify` is not awaited.
            self.ssl_object.unwrap()
        return self._outgoing.read()
