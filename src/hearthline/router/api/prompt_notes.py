"""Request fields that no engine renders, written into the prompt so that the model sees them."""

from typing import Any, Literal, TypeAlias

import msgspec

Verbosity: TypeAlias = Literal["low", "medium", "high"]
_JsonObject: TypeAlias = dict[str, Any]

_VERBOSITY_NOTES = {"low": "Keep your answers concise.", "high": "Give detailed answers."}


def add_prompt_notes(request: _JsonObject, verbosity: Verbosity | None) -> None:
    """Change the messages of the normalized `request` in place."""
    messages = request["messages"]
    _name_authors(messages)
    notes = [_describe_format(request), _VERBOSITY_NOTES.get(verbosity or "")]
    if text := "\n\n".join(filter(None, notes)):
        if messages[0]["role"] == "system":
            messages[0]["content"] = _join_contents(messages[0]["content"], text)
        else:
            messages.insert(0, {"role": "system", "content": text})


def _describe_format(request: _JsonObject) -> str | None:
    """Return the note that describes the response format, if one is needed.

    A grammar enforces a schema's structure, but only the prompt can carry its descriptions.
    """
    if not (settings := request.get("response_format", {}).get("json_schema")):
        return None
    schema, description = msgspec.json.encode(settings["schema"]), settings.get("description")
    if not (description or b'"description":"' in schema):
        return None
    return _join_texts(f"Answer in JSON with this schema: {schema.decode()}", description or "")


def _name_authors(messages: list[_JsonObject]) -> None:
    """Tell several assistants apart in the user's next message. A model would copy a prefix."""
    if len({each.get("name") for each in messages if each["role"] == "assistant"} - {None}) < 2:
        return
    names: list[str] = []
    for message in messages:
        if message["role"] == "assistant":
            name = message.get("name", "assistant")
            names += [name] * (names[-1:] != [name])
        elif message["role"] == "user" and names:
            note = f"(The assistant above was {', then '.join(names)}.)"
            message["content"], names = _join_contents(message["content"], note), []


def _join_contents(content: str | list[_JsonObject], text: str) -> str | list[_JsonObject]:
    if isinstance(content, str):
        return _join_texts(content, text)
    return [*content, {"type": "text", "text": text}]


def _join_texts(*texts: str) -> str:
    return "\n\n".join(filter(None, texts))
