"""A chat template's default of reasoning, which llama-server hides by setting the switch."""

import re

import jinja2.sandbox

from hearthline.node.interfaces import JsonObject

_SWITCHES = ("enable_thinking", "thinking")
_GENERATION_TAG = re.compile(r"\{%-?\s*(end)?generation\s*-?%\}")
"""An extension of Hugging Face, which marks text for training."""
_VARIABLES = {
    "messages": [{"role": "user", "content": "Hi"}],
    "add_generation_prompt": True,
    "bos_token": "",
    "eos_token": "",
    "strftime_now": str,
}


def find_default_switches(template_text: str) -> JsonObject:
    """Return the switches if the template's default is off, and otherwise nothing."""
    environment = jinja2.sandbox.ImmutableSandboxedEnvironment(
        trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols"]
    )
    enabled, disabled = (dict.fromkeys(_SWITCHES, value) for value in (True, False))
    try:
        template = environment.from_string(_GENERATION_TAG.sub("", template_text))
        default, on, off = (template.render(_VARIABLES | one) for one in ({}, enabled, disabled))
    except Exception:  # A template's expressions can raise any error.
        return {}
    return disabled if default == off != on else {}
