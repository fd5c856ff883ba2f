# K1965: A router's idle messages grew with the number of metros

**Status:** fixed

**Found by:** the test suite, once searches sent fewer messages. A router among 30 metros had 404 messages in 5 s, against 359 among three.

**Cause:** A router that does not forward asks one other metro a second for its addresses. Each such link then stayed open for its idle timeout of 10 s, and was pinged.

**Fix:** A link that was dialled only for that call closes at the next tick. That leaves 375 messages.

**Test:** `test_work_of_a_router_does_not_grow_with_the_number_of_metros` in `tests/metros/test_cooperation.py`.
