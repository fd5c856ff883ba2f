"""Entry point for `python -m hearthline`."""

from hearthline.cli import main

main()
