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
