# K417: Valid images crash an engine or take gigabytes of its memory

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** A run-length BMP of 80 bytes crashed Ollama's runner. A PNG of 39 KB with 18,000 pixels a side took 2.7 GiB.

**Cause:** The container check passed any BMP, and nothing bounded the pixels.

**Fix:** The check reads a BMP's header. The agent refuses a request whose PNG, JPEG, GIF, BMP and WebP images have over 67,108,864 pixels together. It also refuses an image whose size it cannot read.

**Test:** `tests/node/test_image_sizes.py`.

**Cost:** Larger images get 400, as do other formats, such as TGA, PNM, TIFF and AVIF. The agent decodes each image's base64 once more.

**Failed attempts:** None.

Two reproductions of other bugs, among them [K121](K121.md), send random bytes as an image, which are now refused. They need a valid header before those bytes.
