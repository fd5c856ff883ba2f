"""Links and calls between routers."""
