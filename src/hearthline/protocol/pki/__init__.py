"""Certificate authorities, machine credentials and trust lists."""
