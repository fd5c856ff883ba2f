"""What routers and nodes exchange: messages, framing, request IDs and credentials."""
