"""The clients of the homeowner's panel, one for each `kind`. See journal/panel-kinds.md."""
