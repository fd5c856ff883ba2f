# K242: Some relative paths of `node.toml` do not start at the file's directory

**Status:** open

**Found by:** an independent model-run test

**Symptom:** If `node.toml` is a symbolic link, `home enrol` uses the token and writes the credential where the agent does not look. `program =
"./engine.sh"` is not found.

**Cause:** `cli/node.py` resolves the path of `--config`, and `cli/home.py` does not. `EngineConfig.program` (`node/config.py`) is a string, and the
engine starts in `/`.

**Test:** `tests/known_issues/test_operator_finds.py::test_enrolment_and_agent_agree_on_paths_behind_a_symlink` and
`test_relative_program_starts_at_the_directory_of_the_file`.
