"""The search for a GPU, by reservations on sampled homes."""
