from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.testbed.fake_engine.prefix_cache import PrefixCache, build_prompt


def create_cache(capacity_tokens, *contents):
    cache = PrefixCache(capacity_tokens)
    for content in contents:
        cache.insert_prompt(build_prompt(content))
    return cache


def get_cached_tokens(cache, content, cache_salt=b""):
    return cache.get_cached_tokens(build_prompt(content, cache_salt))


def test_match_ends_at_the_first_block_that_differs():
    cache = create_cache(1000, b"a" * 640)
    assert get_cached_tokens(cache, b"a" * 200 + b"b" + b"a" * 439) == 48
    assert get_cached_tokens(cache, b"b" + b"a" * 639) == 0
    assert get_cached_tokens(cache, b"") == 0


def test_last_token_of_a_repeat_is_never_cached():
    assert get_cached_tokens(create_cache(1000, b"a" * 640), b"a" * 640) == 159


def test_salts_do_not_share_entries():
    assert get_cached_tokens(create_cache(1000, b"a" * 640), b"a" * 640, b"tenant") == 0


def test_least_recently_used_prompt_is_evicted():
    first, second, third = (letter * 644 for letter in (b"a", b"b", b"c"))
    cache = create_cache(320, first, second, first[:64], third)
    assert [get_cached_tokens(cache, text) for text in (first, second, third)] == [160, 0, 160]


def test_turns_of_one_conversation_are_stored_once():
    cache = create_cache(320, b"b" * 644, b"a" * 320, b"a" * 448, b"a" * 640)
    assert get_cached_tokens(cache, b"b" * 644) == 160


def test_prompt_beyond_the_capacity_keeps_its_start():
    assert get_cached_tokens(create_cache(32, b"a" * 640), b"a" * 640) == 32
    assert get_cached_tokens(create_cache(0, b"a" * 640), b"a" * 640) == 0


def test_shared_prefix_is_stored_once_and_outlives_the_questions_after_it():
    prompts = [b"s" * 640 + letter * 68 for letter in (b"a", b"b", b"c", b"d")]
    cache = create_cache(160 + 3 * 16, *prompts)
    assert [get_cached_tokens(cache, prompt) for prompt in prompts] == [160, 176, 176, 176]


@settings(derandomize=True, max_examples=200, deadline=None)
@given(st.lists(st.text("ab", min_size=1, max_size=6), min_size=1, max_size=12), st.integers(6, 30))
def test_cache_holds_the_latest_prompt_and_at_most_its_capacity(words, capacity_blocks):
    def encode_blocks(word):
        return "".join(64 * letter for letter in word).encode() + b"rest"

    cache = create_cache(16 * capacity_blocks, *map(encode_blocks, words))
    prefixes = {word[:end] for word in words for end in range(1, len(word) + 1)}
    cached = {p for p in prefixes if get_cached_tokens(cache, encode_blocks(p)) == 16 * len(p)}
    assert words[-1] in cached and len(cached) <= capacity_blocks
    assert cached == prefixes or len(prefixes) > capacity_blocks
