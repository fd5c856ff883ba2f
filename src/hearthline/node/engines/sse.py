"""Incremental decoding of server-sent events."""

from hearthline.node.output import OutputTooLargeError
from hearthline.protocol.events import MAX_OUTPUT_BYTES


class SseDecoder:
    """Works on bytes, so a character that is split across reads stays intact."""

    __slots__ = ("_data", "_ended_with_cr", "_partial_line")

    def __init__(self) -> None:
        self._partial_line = bytearray()
        self._data = bytearray()
        self._ended_with_cr = False

    def decode_payloads(self, received: bytes) -> list[bytes]:
        """Return the data of each event that `received`, which is not empty, completes."""
        if self._ended_with_cr:
            received = received.removeprefix(b"\n")
        self._ended_with_cr = received.endswith(b"\r")
        lines = received.splitlines()
        tail = lines.pop() if lines and received[-1] not in b"\r\n" else b""
        if lines and self._partial_line:
            lines[0] = bytes(self._partial_line) + lines[0]
            self._partial_line.clear()
        self._partial_line += tail
        payloads = []
        data = self._data
        for line in lines:
            if line.startswith(b"data:"):
                data += line[5:].removeprefix(b" ")
                data += b"\n"
            elif line.startswith(b"error:"):  # Older releases of llama-server use this field.
                data += b'{"error":%b}\n' % line[6:]
            elif not line and data:
                payloads.append(bytes(data[:-1]))
                data.clear()
        if len(data) + len(self._partial_line) > MAX_OUTPUT_BYTES:
            raise OutputTooLargeError(f"an event exceeds the limit of {MAX_OUTPUT_BYTES} bytes")
        return payloads
