"""What a router knows of the other metros: their routers, load and weights."""
