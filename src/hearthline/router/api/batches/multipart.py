"""The form of `POST /v1/files`."""

import logging

from python_multipart.exceptions import FormParserError
from python_multipart.multipart import MultipartParser, parse_options_header

from hearthline.protocol.validation import create_invalid_request_error

_MAX_TEXT_BYTES = 8 << 10
"""The limit on all headers and fields together, without the file's content."""

logging.getLogger("python_multipart").setLevel(logging.ERROR)  # It warns of each invalid form.


class UploadForm:
    """An incremental parser. The fields may come before or after the file."""

    def __init__(self, content_type: bytes) -> None:
        media_type, options = parse_options_header(content_type)
        if media_type.lower() != b"multipart/form-data" or not options.get(b"boundary"):
            raise create_invalid_request_error("`Content-Type` must be `multipart/form-data`.")
        self._fields: dict[str, bytes] = {}
        self._content: list[bytes] = []
        self._name = ""
        """The name of the current part."""
        self._header = b""
        self._text_bytes = 0
        self._is_complete = False
        try:
            self._parser = MultipartParser(
                options[b"boundary"],
                {
                    "on_part_begin": self._begin_part,
                    "on_header_field": self._add_header_data,
                    "on_header_value": self._add_header_data,
                    "on_header_end": self._end_header,
                    "on_part_data": self._add_part_data,
                    "on_end": self._end_form,
                },
            )
        except FormParserError as error:
            raise create_invalid_request_error(f"Invalid `Content-Type`: {error}") from None

    def feed_data(self, data: bytes) -> bytes:
        """Return the part of the file's content in `data`. Raises `RequestError`."""
        try:
            self._parser.write(data)
        except FormParserError as error:
            raise create_invalid_request_error(f"The form is invalid: {error}") from None
        content, self._content = b"".join(self._content), []
        return content

    def close(self) -> None:
        """Free the content, and the parser, whose callbacks refer to this form."""
        del self._parser, self._content

    def finish_fields(self) -> dict[str, str]:
        """Return the fields of the complete form, with the name of the file as `file`."""
        if not self._is_complete:
            raise create_invalid_request_error("The form lacks its final boundary.")
        return {name: value.decode(errors="replace") for name, value in self._fields.items()}

    def _begin_part(self) -> None:
        self._name = ""
        self._count_text(1)

    def _add_header_data(self, data: bytes, start: int, end: int) -> None:
        self._count_text(end - start)
        self._header += data[start:end]

    def _end_header(self) -> None:
        header, self._header, name = self._header, b"", b"content-disposition"
        if header.lower().startswith(name):
            _, options = parse_options_header(header[len(name) :])
            self._name = options.get(b"name", b"").decode(errors="replace")
            if self._name in self._fields:
                message = f"The form has the field {self._name[:100]!r} twice."
                raise create_invalid_request_error(message)
            is_file = self._name == "file"
            self._fields[self._name] = options.get(b"filename", b"upload") if is_file else b""

    def _add_part_data(self, data: bytes, start: int, end: int) -> None:
        if self._name == "file":
            self._content.append(data[start:end])
        else:
            self._count_text(end - start)
            self._fields[self._name] = self._fields.get(self._name, b"") + data[start:end]

    def _end_form(self) -> None:
        self._is_complete = True

    def _count_text(self, byte_count: int) -> None:
        self._text_bytes += byte_count
        if self._text_bytes > _MAX_TEXT_BYTES:
            message = f"Without the field `file`, the form may have {_MAX_TEXT_BYTES} bytes."
            raise create_invalid_request_error(message)
