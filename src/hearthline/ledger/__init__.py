"""The work and the availability of each GPU in each hour, and the pay for them."""
