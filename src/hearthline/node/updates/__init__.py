"""The updater, a process that installs signed profiles and reverts one that fails."""
