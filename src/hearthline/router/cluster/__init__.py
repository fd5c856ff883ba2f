"""What a router does together with other routers: queries by ID, recovery and the registry."""
