"""Audits of homes: canaries, possible rates and token counts. docs/models.md has the rules."""
