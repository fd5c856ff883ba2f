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
        if len(data) > _RECORD_BYTES:
            return b"".join(map(self.decrypt, _split_records(data)))
        incoming, plaintext = self._incoming, b""
        incoming.write(data)
        try:
            if not self.is_established:
                self.ssl_object.do_handshake()
                self.is_established = True
            while incoming.pending and not self.has_input_ended:
                part = self.ssl_object.read(_RECORD_BYTES)
                plaintext, self.has_input_ended = plaintext + part, not part
        except ssl.SSLWantReadError:
            pass
        return plaintext

    def encrypt(self, data: bytes) -> bytes:
        if len(data) > _RECORD_BYTES:
            return b"".join(map(self.encrypt, _split_records(data)))
        self.ssl_object.write(data)
        return self._outgoing.read()

    def take_output(self) -> bytes:
        """Return the handshake's messages and the alerts that are waiting to be sent."""
        return self._outgoing.read()

    def encode_close(self) -> bytes:
        """Return `close_notify`, or nothing if the handshake has not succeeded."""
        with contextlib.suppress(ssl.SSLError):  # The peer's `close_notify` is not awaited.
            self.ssl_object.unwrap()
        return self._outgoing.read()


def _split_records(data: bytes) -> list[bytes]:
    return [data[start : start + _RECORD_BYTES] for start in range(0, len(data), _RECORD_BYTES)]
