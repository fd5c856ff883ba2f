"""Runs the agent's grammars in llguidance, on a vocabulary of single bytes and special tokens."""

import functools
import re

import llguidance

from hearthline.node.engines.structured.compiler import AnswerCompiler
from hearthline.node.engines.structured.plan import CompileJob, create_plan
from hearthline.node.engines.structured.syntaxes import HARMONY, HARMONY_FRAMING
from hearthline.protocol.engine_request import rebuild_request
from tests.support.engine_calls import build_request
from tests.support.exact_answers import build_format

MARKERS = (
    *("<tool_call>", "</tool_call>", "<think>", "</think>", "[TOOL_CALLS]", "[ARGS]"),
    *("<arg_key>", "</arg_key>", "<arg_value>", "</arg_value>", "<|observation|>", "<|user|>"),
    *("<|tool_call>", "<tool_call|>", '<|"|>', "<|tool_response>", "<|tool_call_start|>"),
    *("<|channel|>", "<|message|>", "<|end|>", "<|start|>", "<|constrain|>", "<|call|>"),
)
_END_MARKERS = ("<|observation|>", "<|user|>", "<|tool_response>", "<|call|>")
MARKER_IDS = {marker: 257 + index for index, marker in enumerate(MARKERS)}
END_TOKEN_ID = 256
_MARKER_PATTERN = re.compile(f"({'|'.join(map(re.escape, MARKERS))})")


class _Vocabulary:
    eos_token_id, bos_token_id = END_TOKEN_ID, None
    tokens = [bytes([byte]) for byte in range(256)] + [name.encode() for name in ("<e>", *MARKERS)]
    special_token_ids = [END_TOKEN_ID, *MARKER_IDS.values()]

    def __call__(self, text):
        return list(text if isinstance(text, bytes) else text.encode())


@functools.cache
def _get_tokenizer():
    return llguidance.LLTokenizer(llguidance.TokenizerWrapper(_Vocabulary()))


def build_plan(syntax=None, reasoning_tags=None, starts_in_reasoning=False, **fields):
    plan = create_plan(rebuild_request(build_request(**fields), ()))
    plan.call_syntax, plan.reasoning_tags = syntax, reasoning_tags
    plan.starts_in_reasoning = starts_in_reasoning
    if syntax is HARMONY:
        plan.framing = HARMONY_FRAMING
    return plan


class Matcher:
    def __init__(self, plan, has_special_tokens=False):
        self._marker_ids = MARKER_IDS if has_special_tokens else {}
        self.compiled = AnswerCompiler(CompileJob(plan, "lark", self._marker_ids)).compile_plan()
        self._matcher = llguidance.LLMatcher(_get_tokenizer(), self.compiled.grammar, log_level=0)
        assert not self._matcher.is_error(), self._matcher.get_error()

    def allows_text(self, text, computes_masks=False):
        token_ids = []
        for part in _MARKER_PATTERN.split(text):
            token_ids += [self._marker_ids[part]] if part in self._marker_ids else part.encode()
        matcher = self._matcher.deep_copy()
        for token_id in token_ids:
            if computes_masks:
                matcher.compute_bitmask()
            if not matcher.try_consume_tokens([token_id]):
                return False
        return matcher.is_accepting()

    def sample_text(self, generator, max_length=400):
        """Return a random text of the grammar, or None if it has not ended within `max_length`."""
        matcher, text = self._matcher.deep_copy(), b""
        while len(text) < max_length:
            allowed = [index for index, flag in enumerate(matcher.compute_logit_bias()) if flag]
            assert not matcher.is_error(), matcher.get_error()
            closing = [index for index in allowed if index > 255 or index in b'"}],\\<']
            token_id = generator.choice(
                closing if closing and generator.random() < 0.4 else allowed
            )
            if token_id == END_TOKEN_ID:
                return text.decode()
            matcher.consume_token(token_id)
            if token_id in map(MARKER_IDS.get, _END_MARKERS):
                return text.decode() if matcher.is_stopped() else None
            text += _Vocabulary.tokens[token_id]
        return None


def match_schema(schema, **settings):
    return Matcher(build_plan(response_format=build_format(schema, **settings)))
