"""The items of a turn's input that its conversation already has.

OpenAI's tool loop sends the whole history again. The Vercel AI SDK sends its system message with
every turn, and in a tool loop all earlier input. Appended again, they would change the cached
prefix, or separate a call from its result.

An item is recognized by its ID, or by its position at the end of the history. Equal content
elsewhere proves nothing: a user repeats a word, and a client or an engine reuses a call's ID.
"""

import functools
from collections.abc import Callable, Sequence

import msgspec

from hearthline.protocol.errors import RequestError
from hearthline.router.api.conversations.document import Item
from hearthline.router.api.responses.input_items import translate_item
from hearthline.router.api.responses.tools import JsonObject


def find_new_indexes(
    stored_items: Sequence[Item], input_items: Sequence[bytes], input_ids: Sequence[str | None]
) -> list[int]:
    """Return the indexes of the input's items that the conversation lacks."""
    get_stored = functools.cache(lambda index: _translate(stored_items[index].json))
    messages = list(map(_translate, input_items))
    history = _History(get_stored, len(stored_items))
    stored_indexes = {item.item_id: index for index, item in enumerate(stored_items)}
    return [
        index
        for index in range(history.count_resent_messages(messages), len(messages))
        if (stored_index := stored_indexes.get(input_ids[index] or "")) is None
        or get_stored(stored_index) != messages[index]
    ]


class _History:
    """The stored items as messages. Only those that are compared are decoded."""

    def __init__(self, get_message: Callable[[int], JsonObject], count: int) -> None:
        self._get_message = get_message
        self._indexes = range(count - 1, -1, -1)
        """The newest first."""

    def count_resent_messages(self, messages: list[JsonObject]) -> int:
        """Return the length of the input's beginning that repeats the history's end.

        Equal messages alone could be new. So the model's last output must be among them, or the
        result of its call must follow them.
        """
        if not self._indexes:
            return 0
        system_count = self._count_system_messages(messages)
        result_indexes = {each.get("tool_call_id"): index for index, each in enumerate(messages)}
        end_indexes = [result_indexes[i] for i in self._list_open_calls() if i in result_indexes]
        result_index = min(end_indexes, default=None)
        last, earlier = self._get_message(self._indexes[0]), messages[:result_index]
        candidates = [] if result_index is None else [result_index]
        if last.get("role") == "assistant" and last in earlier:
            candidates.append(len(earlier) - earlier[::-1].index(last))
        for count in candidates:
            if self._ends_with(messages[system_count:count]):
                return max(count, system_count)
        return system_count

    def _list_open_calls(self) -> list[str]:
        """Return the IDs of the calls without a result in the model's last output."""
        answered_ids, call_ids, has_output = set(), [], False
        for message in map(self._get_message, self._indexes):
            if message.get("role") == "assistant":
                has_output = True
                call_ids += [each["id"] for each in message.get("tool_calls", ())]
            elif has_output:
                break
            else:
                answered_ids.add(message.get("tool_call_id"))
        return [each for each in call_ids if each not in answered_ids]

    def _ends_with(self, messages: list[JsonObject]) -> bool:
        """A client may omit the model's output, and system messages that it has sent first."""
        remaining = list(messages)
        for stored in map(self._get_message, self._indexes):
            if not remaining:
                break
            if stored == remaining[-1]:
                remaining.pop()
            elif stored.get("role") not in ("assistant", "system"):
                return False
        return not remaining

    def _count_system_messages(self, messages: list[JsonObject]) -> int:
        """Count the leading system messages, if they are the latest and precede other input."""
        count = next((i for i, each in enumerate(messages) if each.get("role") != "system"), 0)
        latest: list[JsonObject] = []
        for stored in map(self._get_message, self._indexes):
            if len(latest) == count:
                break
            if stored.get("role") == "system":
                latest.insert(0, stored)
        return count if latest == messages[:count] else 0


def _translate(encoded: bytes) -> JsonObject:
    """Return what the engine gets of an item, which its listed and its short forms share."""
    item: JsonObject = msgspec.json.decode(encoded)
    try:
        return translate_item(item, "input")
    except RequestError:
        return {"invalid": item}  # The turn's own translation names it.
