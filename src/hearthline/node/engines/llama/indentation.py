"""The first whitespace character of a raw argument, which llama-server's parser drops."""

import json
import re

from hearthline.node.engines.chunks import EngineError
from hearthline.protocol.messages import StopReason

_MAX_WHITESPACE_LENGTH = 4096
_WHITESPACE = re.compile(r"(?: |\\[ntr])*+")
_STRING_START = re.compile(rf'[^\\]":"({_WHITESPACE.pattern})\Z')


class IndentationRestorer:
    """Withholds the whitespace that starts a string, and compares it with that of the tokens."""

    def __init__(self, separator: str) -> None:
        """`separator` is the template's own whitespace between a tag and its value."""
        self._separator = separator
        self._tail = ""
        self._generated_text: str | None = None
        """The tokens' text since the start of the string. None unless a string is starting."""
        self._held_text = ""

    def restore_fragment(
        self, fragment: str, token: str | None, follows_omitted_token: bool
    ) -> str:
        """Return the JSON text to deliver for `fragment`, which the engine sent for `token`."""
        text = self._tail + fragment
        self._tail = text[-3:]
        if token is None:
            is_starting, self._generated_text = self._generated_text is not None, None
            return self._held_text + fragment if is_starting else fragment
        if self._generated_text is None:
            match, whitespace = _STRING_START.search(text), token[len(token.rstrip()) :]
            if not (match and whitespace.startswith(self._separator)):
                return fragment
            self._generated_text = whitespace.removeprefix(self._separator)
            self._held_text = match[1]
            return fragment.removesuffix(match[1])
        # The parser sends no delta while the value is one or two characters of whitespace.
        omitted_text = fragment.removesuffix(_escape_text(token))
        if follows_omitted_token and _WHITESPACE.fullmatch(omitted_text):
            first_character = self._generated_text[:1] or self._infer_character(fragment)
            self._generated_text = None
            return self._escape_dropped_character(first_character) + self._held_text + fragment
        generated = self._generated_text = self._generated_text + token
        text = self._held_text = self._held_text + fragment
        rest = _WHITESPACE.sub("", text, count=1)
        if not rest and len(text) < _MAX_WHITESPACE_LENGTH:
            return ""
        self._generated_text = None
        whitespace = generated.removesuffix(generated.lstrip(" \n\t\r"))
        if rest.startswith('"') or text != _escape_text(whitespace[1:]) + rest:
            return text
        return self._escape_dropped_character(whitespace[:1]) + text

    def _infer_character(self, fragment: str) -> str:
        """Tokenizers split an indentation before its last character, which starts `fragment`."""
        for character in " \t":
            if fragment.startswith(_escape_text(character)):
                return character
        if not self._separator:
            return "\n"
        raise EngineError(
            "the engine's parser has dropped the whitespace at the start of a tool's argument",
            StopReason.INVALID_OUTPUT,
        )

    def _escape_dropped_character(self, character: str) -> str:
        """A line break right after the tag is syntax, even if the template writes none."""
        return "" if character == "\n" and not self._separator else _escape_text(character)


def _escape_text(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)[1:-1]
