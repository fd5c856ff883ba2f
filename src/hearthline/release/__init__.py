"""What the operator signs for homes, and what homes and routers exchange about it."""
