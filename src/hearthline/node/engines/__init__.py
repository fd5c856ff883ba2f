"""The client of an inference engine, and an adapter for each kind of engine."""
