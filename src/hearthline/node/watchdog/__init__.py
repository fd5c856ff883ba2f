"""The watchdog, which enforces the power lease on the engines from outside the agent's process."""
