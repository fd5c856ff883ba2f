"""Evidence that a disk has lost writes: replica histories, and the routers that store them."""
