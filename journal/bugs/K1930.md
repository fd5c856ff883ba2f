# K1930: A message that spans packets waited for its link's next input

**Status:** fixed

**Found by:** an independent model-run test, with a slow uplink and a lagging router. 23 of 99 replies came 0.6 to 1.3 s late.

**Cause:** A TLS read allocated only the size of its input, plus what OpenSSL held of an incomplete record. A poll passes empty input to a watched link, which reset that count, so the record's end stayed inside OpenSSL. No release had this.

**Fix:** A read takes a whole record again. The smaller allocation had saved at most 0.5% of a router's CPU time.

**Test:** `test_record_is_delivered_with_its_last_byte` in `tests/protocol/test_tls_link.py`.
