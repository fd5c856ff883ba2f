"""Bodies have one canonical hash exactly if they are equal as JSON."""

import itertools

from hearthline.router.api.body_hashes import hash_body

NUMBERS = [0, 0.0, 1, 1.0, -1.0, 1.05, 10, 10.0, 105, 1e15, 10**15]
NUMBERS += [-0.0, -0.05, 1e18, 10**18, -1.5e20, -15 * 10**19, 1e180]
STRINGS = ["0,", "-0.0,", "1,", "1.0,", '"1,', '"1.0,', "\\", '\\"1.0]', '\\"1]']


def test_canonical_hashes_are_equal_exactly_for_equal_bodies():
    bodies = [{"a": [x, y], "b": y} for x, y in itertools.product(NUMBERS + STRINGS, repeat=2)]
    hashed = [(body, hash_body("/path", body)) for body in bodies]
    for (first, x), (second, y) in itertools.combinations(hashed, 2):
        assert ((x.canonical or x.literal) == (y.canonical or y.literal)) == (first == second)
