"""Placeholder values for the requests whose answer must follow a JSON Schema."""

_SCALARS = {"string": "example", "integer": 1, "number": 1, "boolean": True}


def build_example(schema: object) -> object:
    """Return a value with the types, `enum` and `const` of `schema`. Other keywords are ignored."""
    match schema:
        case {"const": value} | {"enum": [value, *_]}:
            return value
        case {"anyOf": [first, *_]}:
            return build_example(first)
        case {"properties": dict(properties)}:
            return {name: build_example(each) for name, each in properties.items()}
        case {"type": "array"}:
            return []
        case {"type": str(name) | [str(name), *_]} if name != "object":
            return _SCALARS.get(name)
    return {}
