"""`/v1/organization`: the part of OpenAI's admin API with which a tenant manages its account."""
