"""Tool calls in each listed syntax, as the models write them."""

import json

from hearthline.node.engines.structured import syntaxes

SYNTAXES = {
    "hermes": syntaxes.HERMES,
    "qwen_xml": syntaxes.QWEN_XML,
    "glm": syntaxes.GLM,
    "glm_compact": syntaxes.GLM,
    "mistral_list": syntaxes.MISTRAL_LIST,
    "mistral": syntaxes.MISTRAL,
    "bare_json": syntaxes.BARE_JSON,
    "gemma": syntaxes.GEMMA,
    "python": syntaxes.LFM,
}


def render_gemma(value):
    match value:
        case str():
            return f'<|"|>{value}<|"|>'
        case list():
            return f"[{','.join(map(render_gemma, value))}]"
        case dict():
            return "{" + ",".join(f"{k}:{render_gemma(value[k])}" for k in sorted(value)) + "}"
    return json.dumps(value)


def render_calls(syntax_name, calls):
    """Write `calls` as the chat templates of these models do."""
    objects = [
        json.dumps({"name": name, "arguments": value}, ensure_ascii=False) for name, value in calls
    ]
    match syntax_name:
        case "hermes":
            return "\n".join(f"<tool_call>\n{one}\n</tool_call>" for one in objects)
        case "mistral_list":
            return f"[TOOL_CALLS][{', '.join(objects)}]"
        case "mistral":
            return "".join(f"[TOOL_CALLS]{name}[ARGS]{json.dumps(value)}" for name, value in calls)
        case "bare_json":
            return "; ".join(one.replace('"arguments"', '"parameters"', 1) for one in objects)
        case "gemma":
            return "".join(f"<|tool_call>call:{n}{render_gemma(v)}<tool_call|>" for n, v in calls)
        case "python":
            texts = (f"{n}({', '.join(f'{k}={v[k]!r}' for k in v)})" for n, v in calls)
            return f"<|tool_call_start|>[{', '.join(texts)}]<|tool_call_end|>"
    texts = []
    for name, arguments in calls:
        values = {
            k: json.dumps(v) if isinstance(v, list | dict) else v for k, v in arguments.items()
        }
        if syntax_name.startswith("glm"):
            tags = [f"<tool_call>{name}"]
            for key, value in values.items():
                text = "null" if value is None else value
                tags += [f"<arg_key>{key}</arg_key>", f"<arg_value>{text}</arg_value>"]
            texts.append(("\n" if syntax_name == "glm" else "").join([*tags, "</tool_call>"]))
            continue
        members = "".join(f"<parameter={k}>\n{v}\n</parameter>\n" for k, v in values.items())
        texts.append(f"<tool_call>\n<function={name}>\n{members}</function>\n</tool_call>")
    return "\n".join(texts)
