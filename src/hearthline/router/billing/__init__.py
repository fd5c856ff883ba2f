"""Reports what each client has received."""
