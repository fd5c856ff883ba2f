"""The items of a turn's input that its conversation already has.

OpenAI's tool loop sends the whole history again. The Vercel AI SDK sends its system message with
every turn, and in a tool loop all earlier input. Appended again, they would change the cached
prefix, or separate a call from its result.

An item is recognized by its ID, or by its position at the end of the history. Equal content
elsewhere proves nothing: a user repeats a word, and a client or an engine reuses a call's ID.
"""

import functools
import itertools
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
    id_matches = {
        index: stored_index
        for index, message in enumerate(messages)
        if (stored_index := stored_indexes.get(input_ids[index] or "")) is not None
        and get_stored(stored_index) == message
    }

    def find_end(start: int) -> int:
        end = history.find_resent_end(messages, start)
        if not id_matches:
            return end
        return max(end, history.find_end_around_match(messages, start, *max(id_matches.items())))

    system_count = next((i for i, each in enumerate(messages) if each.get("role") != "system"), 0)
    if (end := find_end(0)) < system_count:  # They have changed, or only an earlier turn has them.
        end = find_end(system_count)
    systems = [each for each in messages[:end] if each.get("role") == "system"]
    is_known = any(map(history.has_latest_system_messages, (messages[:system_count], systems)))
    new_indexes = [*range(0 if is_known else system_count), *range(end, len(messages))]
    return [index for index in new_indexes if index not in id_matches]


class _History:
    """The stored items as messages. Only those that are compared are decoded."""

    def __init__(self, get_message: Callable[[int], JsonObject], count: int) -> None:
        self._get_message = get_message
        self._indexes = range(count - 1, -1, -1)
        """The newest first."""

    def find_resent_end(self, messages: list[JsonObject], start: int) -> int:
        """Return the index up to which `messages`, from `start`, repeat the history's end.

        Equal messages alone could be new. So the model's last output must be among them, or the
        result of its call must follow them.
        """
        if not self._indexes:
            return start
        result_indexes = {each.get("tool_call_id"): index for index, each in enumerate(messages)}
        end_indexes = [result_indexes[i] for i in self._list_open_calls() if i in result_indexes]
        result_index = min(end_indexes, default=None)
        last, earlier = self._get_message(self._indexes[0]), messages[:result_index]
        candidates = []
        if result_index is not None:  # Another call may have added items after the model's output.
            output_index = next(
                i for i in self._indexes if self._get_message(i).get("role") == "assistant"
            )
            candidates += [(result_index, self._indexes[0]), (result_index, output_index)]
        if last.get("role") == "assistant" and last in earlier:
            candidates.append((len(earlier) - earlier[::-1].index(last), self._indexes[0]))
        ends = (end for end, index in candidates if self._ends_with(messages[start:end], index))
        return max(start, next(ends, start))

    def find_end_around_match(
        self, messages: list[JsonObject], start: int, index: int, stored_index: int
    ) -> int:
        """Act as `find_resent_end`, given that the message at `index` has a stored item's ID.

        Later messages are resent only if they are the whole rest of the history.
        """
        if not self._ends_with(messages[start : index + 1], stored_index):
            return start
        later_indexes = range(stored_index + 1, len(self._indexes))
        later = messages[index + 1 :][: len(later_indexes)]
        has_rest = len(later) == len(later_indexes) and self._ends_with(later, self._indexes[0])
        return max(start, index + 1 + (len(later) if has_rest else 0))

    def has_latest_system_messages(self, messages: list[JsonObject]) -> bool:
        stored = (e for e in map(self._get_message, self._indexes) if e.get("role") == "system")
        return list(itertools.islice(stored, len(messages)))[::-1] == messages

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

    def _ends_with(self, messages: list[JsonObject], last_index: int) -> bool:
        """A client may omit the model's output, and system messages that it has sent first."""
        remaining = list(messages)
        for stored in map(self._get_message, range(last_index, -1, -1)):
            if not remaining:
                break
            if stored == remaining[-1]:
                remaining.pop()
            elif stored.get("role") not in ("assistant", "system"):
                return False
        return not remaining


def _translate(encoded: bytes) -> JsonObject:
    """Return what the engine gets of an item, which its listed and its short forms share."""
    item: JsonObject = msgspec.json.decode(encoded)
    try:
        return translate_item(item, "input")
    except RequestError:
        return {"invalid": item}  # The turn's own translation names it.
